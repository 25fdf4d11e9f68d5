# Bug 49: a transaction was canceled by the effect of its own token

**Found by** the independent test of transactions.

**Symptom.** Of two overlapping calls with one `ClientRequestToken`, the repeat committed, and the first got `TransactionCanceledException` because its condition failed on what the repeat had written.

**Cause.** The coordinator took an earlier yes vote of the ledger as proof that the token was still unused. Recovery had aborted the attempt since.

**Fix.** After the last vote, the coordinator probes the ledger key (`router/src/cancellation.rs`). If the intent is gone it starts another attempt, which finds the token.

**Cost.** A cancellation takes a second round, unless one group has both the ledger key and every action that can fail.

**Test.** `test_attempt_that_lost_its_ledger_intent_reports_the_repeat_that_committed`.

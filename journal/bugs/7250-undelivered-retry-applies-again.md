# Bug 250: a captured retry that was never delivered applied again

**Found by** the independent test of clients, as a gap in the fix of [bug 37](7037-replayed-write.md).

**Symptom.** Over plain HTTP, the first attempt of a transaction with a token commits. Its retry is captured and never delivered. Sent after the token has expired, and within 15 minutes of its own date, it commits again.

**Cause.** Replay records covered only the dates that a leader had seen, and lasted only as long as those signatures. A retry is signed again, with a later date.
A plain write and a table operation had the same gap once their record had expired, at 920 s. A plain write also had it from 320 s on, if no signed header showed that the request was a retry.

**Fix.** The record of an executed request covers every date at which its retry record or token would have answered a retry, and lasts until a signature of the last such date has expired.

| Request | Covered dates | Lifetime of the record |
| --- | --- | --- |
| Plain write | Under 320 s after the latest request of its call, or any if it cannot be a new call | 1,240 s |
| Table operation | Any | 1,280 s |
| Transaction | Under 620 s after the latest request that committed or renewed its token, or any if it is a late try of that call | 1,540 s |

An intent has no date, so a prepare notes the latest request of its ledger key, and the commit copies that record to the id that refuses. The token of a canceled transaction thus stays usable at once.
A covered request gets 500 and is not executed. Dates are still compared only with each other.

**Cost.** Only with credentials and without TLS: a plain write's record lasts a third longer, and a transaction writes three records in place of one and reads one at its commit. The effect on throughput was not measured.
A client that reuses another client's expired token gets 500 for as long as its clock is behind that client's.

**What remains.** A retry that is signed later than those periods and is not recognized by its id is a late retry, as in [bug 127](7127-retry-without-identity.md).

**Tests.** In `partition/tests/partition/replays.rs`: `test_undelivered_retry_of_a_write_is_not_executed_while_its_signature_is_valid`, `test_undelivered_retry_of_a_transaction_does_not_commit_after_its_token_has_expired`,
`test_expired_token_covers_the_dates_and_the_call_of_its_last_renewal` and `test_token_of_a_canceled_transaction_is_usable_by_a_later_request`. The two tests of the records' expiry expect the new lifetimes.

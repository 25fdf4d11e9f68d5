# Bug 13: A restore dropped the transaction tokens

**Found by** a reading of the code. A trade that was repeated with its token after a restore applied again.

**Cause.** Tokens are retained records, and a backup had only items.

**Fix.** A committed token is a change record with its transaction's commit timestamp, and a base scan copies the older ones. The ledger key commits after the data keys, so the cut now waits for ledger intents too. A round marks all groups twice: a transaction that has committed everywhere before the first marks has its ledger intent before the second.

A restore without a suffix loads the tokens that were unexpired at its point. It does so after the tables are published, because a failed restore must leave no token without its transaction. A repeat between those two steps still applies again. So does one that relies on a renewal which no scan has seen, or on an archive of 40d8802.

**Cost.** About 110 bytes in the change log for each transaction, and up to ten minutes of tokens in each base.

**Test.** `tokens.rs` in `crates/sim/src/backup/tests/`, `test_trade_that_is_repeated_after_a_restore_applies_once`, and `test_mark_stays_below_a_transaction_whose_token_is_pending`. `test_token_exists_as_soon_as_its_table_has_its_name` is expected to fail.

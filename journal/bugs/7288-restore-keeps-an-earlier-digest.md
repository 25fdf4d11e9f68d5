# Bug 288: a restore kept the earlier transaction of a reused token

**Found by** a review of the backup's code, and confirmed in the simulator. A token expired and was used again within a gap of the backup. After a restore, a repetition of its second transaction got a parameter mismatch, although the tables had it.

**Cause.** Seconds without a point add no age, so both records counted as unexpired, and the first one to be loaded won.

**Fix.** A loaded token keeps its commit timestamp of the source in its unused attempt id, and a later one replaces it. A token that the cluster has committed itself is never replaced. A salvage also takes the latest commit of each token.

**Cost.** None. The record's format is unchanged.

**Test.** `test_restore_after_a_gap_has_the_last_transaction_of_a_reused_token` in `crates/sim/src/backup/tests/tokens.rs`.

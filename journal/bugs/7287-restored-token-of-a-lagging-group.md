# Bug 287: the restored tokens of a lagging group expired early

**Found by** a review of the backup's code, and confirmed in the simulator. In a partition of 300 s, the controller's side had a fast hybrid clock. A trade committed on the other side, and after a restore its repetition applied again within the token's lifetime.

**Cause.** A token's age counted from the first point above its sequence. For a group whose clock was behind, that was the first point of the partition.

**Fix.** The age counts from a point that is known to follow the record: one that exchanged clocks with every group, or one above the marks of a round after the record's. A scan dates its tokens at its start, when it has the coordinator's clock; no test covers that part.

**Cost.** A restored token can live longer than it had left, by the time to the next such point. That is usually under 1 s, about 10 s if the points are unordered, and up to the length of a partition. The task that loads tokens gains two fields. Archives are unchanged.

**Test.** `test_token_of_a_group_whose_clock_lagged_keeps_its_lifetime` in `crates/sim/src/backup/tests/tokens.rs`.

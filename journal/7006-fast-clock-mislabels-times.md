# Bug 6: A fast clock gave a restore another second's state

**Found by** a reading of the code, then the independent test of backups. With the controller's clock 15 s ahead, a restore had 7 of 22 items.

**Cause.** A point was named by the coordinator's wall clock, which was corrected only if it was behind.

**Fix.** Points are named by a clock that advances monotonically, and is adjusted to the median of three machines in the middle of each second. With only two readings, its own estimate is the third. One or two machines have no majority, and follow the coordinator's clock.

**Cost.** None.

**Test.** `test_wrong_clock_of_the_coordinator_does_not_change_a_restored_second` in `crates/sim/src/backup/tests/`, and `clock.rs` in `crates/backup`.

# Bug 6: A fast clock gave a restore another second's state

**Found by** a reading of the code, then the independent test of backups. With the controller's clock 15 s ahead, a restore had 7 of 22 items.

**Cause.** A point was named by the coordinator's wall clock, which was corrected only if it was behind.

**Fix.** Points are named by a clock that advances monotonically, and is adjusted to the median of three machines in the middle of each second. With only two readings, its own estimate is the third. One or two machines have no majority, and follow the coordinator's clock; [161](7161-suspended-coordinator-names-old-second.md) reports their disagreements.

A second of 40d8802 that is ahead of its hybrid timestamp shows a step of the clock, and its restore exits with 1. A clock that was already ahead when its node started moved both, and leaves no trace, so every restore of that release's seconds warns that one clock named them.

**Cost.** None.

**Test.** `test_wrong_clock_of_the_coordinator_does_not_change_a_restored_second` in `crates/sim/src/backup/tests/`, and `clock.rs` in `crates/backup`.

**A limit** of the archives of 40d8802. A cluster whose clock is 15 s ahead from its start, and one with a right clock whose clients act 15 s later, write the same archive. `test_step_of_the_only_clock_fails_the_restore_and_its_constant_lead_gives_a_warning` checks the warning.

# Bug 290: a slow wall clock hid gaps from `backup status`

**Found by** a review of the backup's code, and confirmed in the simulator. After the clocks had been eight days behind for 10 s, the status listed no gap, although a restore refused those seconds and those of an earlier outage.

**Cause.** A step back erased the later gaps. The step forward then made one gap from the slow second on, which was hidden if it began before the earliest time, and otherwise included restorable seconds.

**Fix.** The state keeps the latest 64 steps of the seconds in both directions. The status lists the skipped seconds that no retained point has.

**Cost.** Each step and each base in the backup's state gains a timestamp.

**Test.** `test_status_has_exactly_the_refused_seconds_after_the_clocks_were_slow` in `crates/sim/src/backup/tests/clocks.rs`, and the tests in `crates/backup/src/archiving/gaps.rs`.

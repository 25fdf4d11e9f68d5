# Bug 163: A slow clock reported an imported table as restorable too early

**Found by** the independent test of the backup's fixes. With the coordinator's clock 15 s behind, a restore to the table's earliest restorable time lacked it.

**Cause.** The creation time came from the coordinator's wall clock, and the points from the median of three.

**Fix.** A restored or imported table gets the agreed time if that is later. CreateTable still uses the clock of the node that receives it.

**Cost.** One query of the clocks for each job.

**Test.** `test_slow_clock_of_the_coordinator_does_not_backdate_a_loaded_table` in `crates/sim/src/backup/tests/`. `test_slow_clock_of_a_gateway_does_not_backdate_a_created_table` is expected to fail.

# Bug 180: A base scan started again with each coordinator

**Found by** a reading of the code, and the independent test of the operator's tools. If the controller's leader changed more often than a scan lasts, the backup never became restorable, or never dropped its old log.

**Cause.** The results of the scan's tasks were only in the coordinator's memory.

**Fix.** A task ends after about 5 s, and each round writes the new results to the archive, and the state that it saves names them. The next coordinator scans only the remaining ranges. A page has its own sequence, so pages of different coordinators need no common time. The state names a scan only together with the manifests that have every change since its start; dropped changes and a new history end it.

A group's tokens remain one task, which now reads at least 1 MB/s. In the simulator, 2,500 of them took 86 s at a migration rate of 3 KB/s, and two such scans exceeded a phase.

**Cost.** One small object in each round of a scan.

**Test.** `test_scan_ends_although_no_coordinator_lasts_as_long` and `test_scan_of_one_leaf_ends_although_no_coordinator_lasts_as_long` in `crates/sim/src/backup/tests/`.

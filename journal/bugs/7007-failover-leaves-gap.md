# Bug 7: A failover of the controller left a gap

**Found by** the fault tests, then the independent test of backups. The 10-15 s before a failover could not be restored, and no report showed that. After [661](../decisions/661-backup-gaps-and-long-logs.md), a table change or a restart of all nodes still lost them.

**Cause.** The points that were not yet archived existed only in memory, and a new coordinator could not tell whether its own were stale.

**Fix.** The coordinator stores each point in a replicated log, with the changes of the tables. The other members of the controller's group still take samples, for the failover itself. Each sample is confirmed when it is taken, by a data group's leader and by the controller, so none is discarded later. The status lists each gap with its cause.

**Cost.** One small write and one deletion a second.

**Test.** `test_failover_of_the_coordinator_after_a_table_change_leaves_no_gap` in `crates/sim/src/backup/tests/`.

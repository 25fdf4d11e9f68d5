# Bug 79: `backup start` could be refused

**Found by** the independent test of guards, and the fault tests. It failed on a cluster with 10,000 tables. On a slow node it failed three tries to change a running backup.

**Cause.** The backup's two system tables counted against the limit. The command also wrote the item that each round writes.

**Fix.** The limit omits those tables, and the settings have [an item of their own](7070-new-key-loses-outage.md).

**Cost.** None.

**Test.** `test_table_limit_omits_the_state_of_backups` in `crates/controller`, and `test_start_of_a_running_backup_succeeds_on_a_node_that_is_slower_than_a_round` in `crates/sim/src/backup/tests/`.

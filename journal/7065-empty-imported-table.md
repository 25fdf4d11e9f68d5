# Bug 65: A restore gave an empty table in place of an imported one

**Found by** the independent test of backups. A table was imported and deleted before its seconds were archived. A restore of those seconds succeeded with no items.

**Cause.** Loaded items had no change records. The backup asked the groups which tables were loaded, and they forget deleted ones.

**Fix.** Loaded items are logged like any others, with timestamp 0, since no point has the table's name before all are stored. A base also scans the tables that are being loaded. Only tables from before the upgrade still need a scan, and a deleted one among them counts as loaded.

**Cost.** While a backup runs, a restore or an import also writes its items to the change log and the archive. It waits while a group holds a quarter of the log's limit, and fails if the destination stays down.

**Test.** `test_loaded_table_is_restorable_from_its_first_second_although_it_is_deleted` and `test_table_that_is_loaded_during_the_start_of_a_backup_is_restorable` in `crates/sim/src/backup/tests/`.

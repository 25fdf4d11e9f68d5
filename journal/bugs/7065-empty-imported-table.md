# Bug 65: A restore gave an empty table in place of an imported one

**Found by** the independent test of backups. A table was imported and deleted before its seconds were archived. A restore of those seconds succeeded with no items.

**Cause.** Loaded items had no change records. The backup asked the groups which tables were loaded, and they forget deleted ones.

**Fix.** Loaded items are logged like any others, with timestamp 0, since no point has the table's name before all are stored. A base also scans the tables that are being loaded. Only [tables that 40d8802 loaded](7160-deleted-table-after-upgrade.md) still need a scan.

In that release's manifests, a table that no base has is certainly whole if it still existed after a round that did not report it as loaded. A restore names every other one. It exits with 1 if the table was deleted, and warns if the archive ends first.

**Cost.** While a backup runs, a restore or an import also writes its items to the change log and the archive. It waits while a group holds a quarter of the log's limit, and fails if the destination stays down.

**Test.** `test_loaded_table_is_restorable_from_its_first_second_although_it_is_deleted` and `test_table_that_is_loaded_during_the_start_of_a_backup_is_restorable` in `crates/sim/src/backup/tests/`, and `manifest_v1.rs` in `crates/backup`.

**A limit** of the archives of 40d8802. A table that is imported and deleted before the last round, and one that is created empty, give the same archive. `test_imported_table_that_was_deleted_before_the_last_round_is_named` checks the report.

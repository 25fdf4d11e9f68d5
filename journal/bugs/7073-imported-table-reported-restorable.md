# Bug 73: An imported table was reported as restorable too early

**Found by** the independent test of backups. A restore at the table's `LatestRestorableDateTime` omitted it.

**Cause.** The report uses the table's time of creation, but a loaded table was in the backup only after the next scan.

**Fix.** Its items are now [logged](7065-empty-imported-table.md), and the report comes [from the manifests](7163-slow-clock-backdates-loaded-table.md).

**Cost.** None.

**Test.** `test_loaded_table_is_restorable_from_its_earliest_reported_time` in `crates/coppicedb/tests/process/backup.rs`.

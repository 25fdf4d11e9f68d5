# Bug 76: Many omitted tables made a restore fail

**Found by** the independent test of backups. With 1,800 long names of tables that no scan had read, the restore reported a conflict and created nothing.

**Cause.** All names went into one item, and every rejected write counted as a conflict.

**Fix.** Loaded tables are [no longer omitted](7065-empty-imported-table.md). For older archives the job stores a count and the first 100 names. Only a false condition is a conflict.

**Cost.** None.

**Test.** `test_restore_omits_more_tables_than_its_state_can_name` in `crates/sim/src/backup/tests/`.

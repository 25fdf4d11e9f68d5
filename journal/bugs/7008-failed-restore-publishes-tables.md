# Bug 8: A failed restore left some tables published

**Found by** a reading of the code, then the independent test of backups. A client created a table with one of the restore's names. The restore failed with two of three tables named.

**Cause.** Each table was renamed by its own request.

**Fix.** The controller checks all names, and then renames all tables in one version of the map.

**Cost.** None.

**Test.** `test_restore_names_no_table_if_a_client_takes_one_name` in `crates/sim/src/backup/tests/`.

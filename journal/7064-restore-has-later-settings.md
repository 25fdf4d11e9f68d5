# Bug 64: A restore got later table settings

**Found by** the independent test of backups. A restore to the second before a mistaken UpdateTimeToLive had time to live enabled, which deleted the items again.

**Cause.** A manifest kept one definition of each table: that of its last point.

**Fix.** A manifest starts a new entry whenever a definition changes; its format already allowed that. Each point's tables are also confirmed by the controller after its timestamp is read, so a stale map cannot omit a table that a restored transaction wrote. Manifests that 40d8802 wrote keep the defect, since the earlier definitions were never stored.

**Cost.** Each member of the controller's group sends four small requests a second while a backup runs.

**Test.** `test_each_second_has_its_own_table_settings` in `crates/sim/src/backup/tests/`.

# Bug 64: A restore got later table settings

**Found by** the independent test of backups. A restore to the second before a mistaken UpdateTimeToLive had time to live enabled, which deleted the items again.

**Cause.** A manifest kept one definition of each table: that of its last point.

**Fix.** A manifest starts a new entry whenever a definition changes; its format already allowed that. Each point's tables are also confirmed by the controller after its timestamp is read, so a stale map cannot omit a table that a restored transaction wrote.

40d8802 never stored the earlier definitions, so a restore of its seconds compares the manifest with the previous one. Unless the second is the manifest's last, a time to live that the previous one lacks stays disabled, and each table whose settings differ is named; the command exits with 1. A setting that changed and changed back within one manifest leaves no trace, which a warning says.

**Cost.** Each member of the controller's group sends four small requests a second while a backup runs.

**Test.** `test_each_second_has_its_own_table_settings` in `crates/sim/src/backup/tests/`, and `manifest_v1.rs` in `crates/backup`. The process tests of the upgrade expected a time to live in a second for which their archive cannot vouch. They now expect it in the manifest's last second, and the report with the same items in the earlier one.

**A limit** of the archives of 40d8802. A time to live that is disabled and enabled again within one manifest, and one that never changes, give the same archive. `test_time_to_live_that_was_disabled_only_within_one_manifest_gives_a_warning` checks the warning.

# Bug 300: an export from a stopped backup gave no warning

**Found by** an independent test of the operator's tools. 60 s after 100 writes, `coppice export` without `--time` had none of them and printed no warning. The backup was stopped, or had just been started again.

**Cause.** An export took the latest point of the destination, whatever its age.

**Fix.** An export without a time from the cluster's own destination warns, and names its second, if that point or the backup's own latest one is over 15 s old by the commit timestamps, or if the backup has none yet.
That includes stalled and paused backups. The exit status stays 0, because the result is the state of the second that the command reports.

**Test.** `test_export_of_the_latest_time_warns_if_the_backup_is_behind` in `crates/sim/src/backup/tests/stale_exports.rs`.

The independent test of this fix found that a trailing slash in `--source` suppressed the warning. The test now gives one.

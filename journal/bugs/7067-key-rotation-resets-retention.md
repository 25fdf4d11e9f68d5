# Bug 67: Changing the S3 key reset the retention

**Found by** the independent test of backups. `backup start` with only a new key set the retention to 7 days, and older times were deleted within seconds.

**Cause.** The flag had a default value, which was always stored.

**Fix.** Without the flag the retention stays, also across `backup stop`, and the status prints it. The coordinator reads the settings again just before it expires a base.

**Cost.** None.

**Test.** `test_repeated_start_keeps_the_retention` in `crates/coppicedb/tests/process/backup.rs`.

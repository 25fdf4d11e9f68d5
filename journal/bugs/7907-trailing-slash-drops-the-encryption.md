# A trailing slash dropped the KMS key and the retention

**Found by** the independent test of the operator's tools, as a remainder of [bug 677](7677-a-change-drops-a-setting.md).

**Symptom.** `backup start --destination s3://backups/game/` was refused while a backup to `s3://backups/game` ran. After the advised stop, it wrote to the same prefix without the KMS key, and with a retention of 7 days in place of 35.

**Cause.** Six places compared URLs as text, also for the stream archive.

**Fix.** All use `Location::has_same_url`, which ignores trailing slashes. Other spellings of a path, such as a symbolic link, still count as another destination.

**Tests.** `test_trailing_slash_names_the_same_destination`, `test_trailing_slash_names_the_same_stream_archive` and a case of `test_encryption_stays_unless_the_url_or_a_setting_replaces_it`.

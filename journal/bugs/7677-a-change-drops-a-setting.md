# A routine change drops the encryption, the stream archive or the certificate

Found by the independent tests of restores, permissions and streams.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a second `backup start` with a new S3 key, uploads requested no KMS key. | The command replaced the whole location. So did `set-stream-archive`. | A location keeps the encryption of the same URL unless the command names one. `--s3-encryption bucket-default` ends it. |
| `/admin/set_stream_archive` with a misspelled or omitted `destination` removed the archive. | No destination meant removal, and unknown parameters were ignored. | Both are refused. Only an explicit `null` removes it, which is what the command of release 0.2.0 sends. |
| `--remove`, or a new URL, left the objects of deleted streams for ever. | It dropped the list of pending deletions. | The controller refuses both until that list is empty. `--keep-objects` is for a copy or a lost bucket, where it never empties. |
| SIGHUP replaced a valid certificate with an expired one, and every new connection failed. | A reload only warned. | A reload keeps a valid certificate in place of one that is not valid now. It reads the files again when the new one starts or the old one ends, so a clock that is slightly behind only delays a renewal. |

**Cost.** A removal is refused for up to a minute after the last stream has gone, plus the time of the deletion.

**Tests.** `test_backup_keeps_its_kms_key_when_its_access_key_changes`, `test_encryption_stays_unless_the_url_or_a_setting_replaces_it`, `test_only_an_explicit_null_destination_removes_the_archive`,
`test_stream_archive_is_removed_before_the_objects_of_deleted_streams_only_with_a_flag` and `test_reload_replaces_a_valid_certificate_only_with_a_valid_one`. The client test of the archive now repeats its last `--remove` until it is accepted.

# A restore omitted live tokens after an outage

**Found by** the independent test of the operator's tools, on real nodes. The second case was found while fixing the first, and was shown in the simulator only.

**Symptoms.** In both cases a restored trade applied twice when its client repeated it.

1. A lagging survivor made the backup start a new history after `recover-group`. After an outage of 640 s, `restore --table` omitted the trade's token.
2. The token's group had no quorum for 11 minutes while the others served. The cluster still had the token afterwards, but a restore of all tables omitted it.

**Causes.** The fixes of [621](7621-partial-restore-bounds-and-import-tags.md) and [863](7863-unrecorded-history-revives-tokens.md) took the wall clock for a token's age wherever the archive did not show the time, and so counted outages.
And a point was taken for a served second, although it needs only one group with a leader. The points of a partial outage are archived when the last group returns.

**Fix.** One rule replaces the three cases: a token ages only by the time that the archive proves to be served. That is the points after its record, in any history of the cluster, and at most 10 s for each manifest, because only a manifest shows that every group has answered.
No wall clock is read. `restore --table` loads nothing only if the cluster's state has passed through the point, no group has ever been recovered, and every group of the point still exists. The last condition closes a remainder of 621, by reading only.
The check of gaps in the log, which dated a recovery, is removed: a running backup gives the same result by the age.

**Cost.** After a recovery, a rollback or the retirement of a group, the time in which the backup was stopped or stalled adds no age. `restore --table` can then load tokens that had expired, and a transaction that reuses one gets 200 without applying.
The same test had reported that for a backup that was stopped and started again, and it now also holds for one that stays stopped. The two errors exclude each other, since nothing distinguishes that time from an outage. P9 sets no upper limit and forbids the reuse, so the token is kept (limit 284).
After a recovery or a retirement, `restore --table` also reads the last ten minutes of the log.

A stall of the destination or a partition of the coordinator extends the restored tokens by its length, in any restore.

**Failed attempt.** The limit of 10 s also applied to the points of the first scan, which one manifest holds together. That revived the tokens which had expired during the scan, so those points count in full.

**What remains.** A partial outage during that scan therefore still counts as age. Disks of different moments, which `--accept-mixed-disks` starts, can have the backup's state of a point and lack its tokens. That holds until the backup has started its new history. Both are by reading.

**Tests.** `test_lost_token_outlasts_an_outage_if_its_history_has_ended` and `test_restored_token_outlasts_an_outage_of_only_its_group` fail without the fix.
The half of `test_restore_of_one_table_revives_no_token_from_before_a_recovery` that stops the backup contradicts the first of them. It is unchanged, but is now the expected failure `test_restore_of_one_table_revives_no_token_that_expired_while_the_backup_was_stopped`.
So is the half of `test_token_of_a_group_whose_clock_lagged_keeps_its_lifetime` that let a token age during a partition, as `test_partition_does_not_extend_the_lifetime_of_an_earlier_token`. The ordinary test requires that expiry 120 s later.
`start_restore_without_tokens` restarted the cluster once the names were reserved, which can precede the job's record of that. Two more reads in the plan of a restore exposed it, and it now waits for the record.

**Replaced in part.** The age that later points added ignored the renewals that a rollback or a recovery had lost. Since [bug 935](7935-restore-omits-renewed-tokens.md), they add none, and the check of gaps in the log is back.

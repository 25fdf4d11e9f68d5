# A restore of one table drops tokens, one clock shifts the bounds, and a deposed import sets its tags back

Found by a reading of the manual, the journal and the import's code. The first two were stated limits.

## `restore --table` loaded no tokens

On real nodes, a trade of 5 gold that was repeated after `restore --table` on a new cluster left 10 gold. The job loaded tokens only if it restored every table, because a token does not say which tables its transaction wrote.

**Fix.** Every restore without a suffix loads all tokens, also one that omits tables. A token can then outlast a table that the operator creates anew, as it does on the original cluster.
The exception is `--table` on the cluster that writes the restored history. It has the unexpired tokens, and the tokens of an old point would swallow other tables' transactions that reuse one after its ten minutes.

**Not taken.** Matching a token's commit timestamp with the restored changes would be exact for most tokens, but a renewed or scanned token has no change in the log that is read.
Reading only the ledger's blocks through the log's index was built, and removed: a test of restarts in each phase could no longer reach that phase.

**Cost.** Such a restore reads the last ten minutes of the log once more.

**That exception was too wide and too narrow.** After `recover-group` had lost tokens, `--table` did not bring them back. And the independent test of the guards stopped and started a backup, which begins a new history, and restored one table to a time before the stop.
That loaded expired tokens, and another table's transaction that reused one got 200 without applying. Both came from taking the name of the history for the fact that matters, which is whether the cluster has kept the point's tokens.

**The second fix** (`has_cluster_kept_tokens`) states that fact in two parts.

- The cluster's state has passed through the point. A replicated list has the last point of each of up to 256 earlier histories. A rollback also begins a new history, but it undoes the list's entries together with the tokens.
- No group was recovered since. Each group says whether it ever was. A recovery has no time, so it counts as later, unless the running backup's log of that group has had no gap since the point.

**That still revived expired tokens.** After a recovery, `--table` to any earlier time loaded the tokens with the lifetime that they had then, however long ago that was.

**The third fix** (`measure_token_age`) lets them age as the cluster would have. The age is the number of seconds that this cluster has archived since the point, in any of its histories. A second without a point, as in the outage before the recovery, does not count.
If no running backup writes to the source, the time since its last point counts too. The age is reduced by 30 s, because a token can be logged and renewed up to its manifest.

| Option | Why it was not chosen |
| --- | --- |
| Age by the wall clock | A recovery usually follows an outage of over ten minutes, so no lost token would return. |
| Load only the tokens that follow the survivor's last entry | A restore to such a time a month later would still revive them, and the stored report of a recovery has no time. |

**Cost.** After a recovery, `--table` reads up to about 130 further manifests.

**What remains.** A gap of the backup adds no age, so a token can outlive its ten minutes by that gap, as it does by an outage (284). The histories that release 0.2.0 has replaced are not recorded, and count as another cluster's.
A token that a recovery has lost stays lost if its group was retired since, or if an outage after the backup's stop has used up its lifetime. Those are writes that the recovery lacks.

The wall clock of this fix omitted live tokens, so [bug 905](7905-restore-omits-live-tokens.md) has replaced the rule. [Bug 935](7935-restore-omits-renewed-tokens.md) has then removed that age altogether, which makes the test below an expected failure again.

**Tests.** `test_restore_of_one_table_revives_no_token_from_before_a_recovery` was the expected failure. The two tests after it cover a restart of the backup, and a long outage.

## One clock shifted both bounds

With the coordinator's clock 0.4 s ahead, each of 6 restores on three real nodes printed bounds 1 ms apart, and lacked 26 to 32 writes that were acknowledged before the first. An offset of -0.9 s happened to be outvoted in that run.
The other machines reported whole seconds, and a clock in the same second counted as exact.

**Fix.** From format version 10 on, a node answers with its full time (`Answer::PreciseClock`). Each answer limits that clock to an interval, and the bounds cover the median of three clocks, or both of two.
An answer in whole seconds is an interval of a second, so the same rule holds before the upgrade is finalized. The name of a second is chosen as before.

**Cost.** The bounds widen by the query's round trip, and by up to a second until the upgrade is finalized. **What remains.** Two wrong clocks of three, and the seconds that release 0.2.0 archived.

## A deposed coordinator set `coppice:import-time` back

The writes of an incremental import are fenced, but its two updates of the tags were not. A coordinator that is paused before one sends it after later imports, and an export that starts too early is then accepted ([473](7473-overlapping-export-keeps-a-deleted-item.md)).
The simulator shows it by sending the recorded updates late. It was not tried on real nodes, where the pause must hit the moment between a save of the job's progress and the update.

**Fix.** The update has the condition `TableChange::RequireTags`: the table's id and the three tags as the run has read or set them. A failed condition starts the run again, which a deposed coordinator cannot do.
The condition is a new message, so it applies from format version 10 on.

## Tests

`test_restore_of_one_table_loads_the_tokens_except_on_their_own_cluster` and the three after it, `test_bounds_hold_although_the_coordinators_clock_is_off_by_less_than_a_second`,
`test_readings_for_a_backup_have_a_fraction_of_a_second_from_format_version_10_on` and `test_late_update_of_a_deposed_coordinator_does_not_set_the_import_time_back`.
`test_wrong_clock_of_the_coordinator_does_not_change_a_restored_second` required an upper bound that was a second late. It now requires both bounds within 100 ms of the right time.

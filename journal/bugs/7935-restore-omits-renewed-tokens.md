# `restore --table` omitted a token whose renewals were lost

**Found by** the independent test of the fix of [bug 905](7905-restore-omits-live-tokens.md), on real nodes, after a rollback. The same error after `recover-group` was shown in the simulator only.

**Symptom.** A client repeated a trade with its token for 750 s. All disks were rolled back to before the trade, and `restore --table` selected a second just after it. The next repetition, 5 s after the token's last use, applied the trade again.

**Cause.** `measure_later_time` aged the tokens of the restored point by all later points of the cluster, but the restore reads no record after its point. That is safe only if the cluster still has the later renewals, and the function ran exactly when it might not have them.
For a rollback, this was a regression of 905, before which an undone point had no age. For a recovery, the age dates from the third fix of [621](7621-partial-restore-bounds-and-import-tags.md).

**Fix.** The age is removed. Either the cluster has kept all tokens since the point, and `restore --table` loads none, or it loads them as a restore of all tables does.
The check of gaps in the log, which 905 had removed, is back. It shows that a recovery preceded the point, so that one recovery does not make every later restore load tokens.

**Cost.** If a rollback, a recovery or the retirement of a group can have followed the point, the restore revives the tokens that have expired since, for up to 10 minutes. So it does for a history that release 0.2.0 has replaced ([863](7863-unrecorded-history-revives-tokens.md)).
A transaction that reuses such a token gets 200 without applying. That is known issue 905 and limit 284. P9 forbids the reuse, and promises that a repetition does not apply.

**Not tried.** The restore could read the renewals from the log after its point, or load nothing once the cluster has served for 10 minutes since its last loss. Either would revive fewer tokens.

**What remains.** All of these are by reading, and have no test.

- The two omissions that 905 names are unchanged: a partial outage during the first scan, and mixed disks. The [fault model](../../docs/reference/fault-model.md#retries-and-tokens) now states them.
- A loaded token has the lifetime that it had left at the point, as in every restore. A lost renewal after the point does not extend it.

**Tests.** `test_restore_of_one_table_loads_a_token_whose_renewals_a_rollback_has_undone` and `test_restore_of_one_table_loads_a_token_whose_renewals_a_recovery_has_lost` fail without the fix.
Four tests required the removed age. Their assertions are unchanged, and they are now expected failures of known issue 905:

- `test_restore_of_one_table_revives_no_token_from_before_a_recovery`;
- `test_restore_of_one_table_revives_no_token_that_had_expired_before_a_recovery`;
- `test_restore_of_one_table_loads_only_the_unexpired_tokens_of_an_unrecorded_history`, whose case of an unexpired token stays an ordinary test;
- `test_lost_token_gets_only_its_remaining_lifetime_and_an_outage_does_not_count`. The ordinary `test_lost_token_outlasts_an_outage_and_expires_after_its_restore` runs the same steps, and requires the expiry 375 s later.

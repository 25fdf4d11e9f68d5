# A default restore gave the undone state of a rollback without a warning

**Found by** the independent test of the operator's tools.

**Symptom.** Between a rollback of all disks and the end of the new history's first scan, a restore without `--time` gave 1,284 items, where the cluster had 1,102.

**Cause.** The latest point of the archive is then one of the undone history, and nothing compared it with the cluster's state.

**Fix.** Such a restore warns if the point has the cluster's id, but its state has not passed through it. It is not refused, because an operator may want the undone writes back. A rollback by a single manifest, about 5 s, gives no warning.

**Test.** `test_restore_of_the_latest_time_warns_until_the_history_after_a_rollback_is_restorable`.

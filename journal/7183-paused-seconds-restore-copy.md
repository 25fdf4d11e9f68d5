# Bug 183: The paused seconds of an original restored its copy's data

**Found by** the independent test of the operator's tools. `backup start` on a copy took the backup from the running original. After the documented remedy, the original's paused seconds restored the copy's state, with exit status 0.

**Cause.** A confirmation started a new chain although the other one was growing. A new chain also discarded the pending points.

**Fix.** A confirmed cluster watches the other manifests for 20 s too, and stays paused if they grow. A new backup after `backup stop` starts unconfirmed if another history has continued the stopped one. A paused original [continues from its own last manifest](7066-restore-of-another-history.md).

**Cost.** A confirmation takes 20 s if another history exists.

**Test.** `test_start_does_not_take_the_backup_from_a_cluster_that_is_writing_it` and `test_backup_pauses_while_another_cluster_extends_it` in `crates/sim/src/backup/tests/`.

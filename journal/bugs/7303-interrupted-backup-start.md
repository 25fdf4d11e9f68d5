# Bug 303: an interrupted `backup start` leaves the groups logging without a backup

**Found by** a review of the backup's code, and reproduced in the simulator by a power loss during the command. It is open.

**Symptom.** The command fails, and `backup status` shows no running backup, but the groups log their changes. By the code, each keeps up to 1 GiB, and a restore or an import fails while a group keeps over a quarter of that. No data is lost.
Repeating `backup start` ends the condition. So does `backup stop`, which deletes the table whatever the state says.

**Cause.** `try_start_backup` creates the table `system:backup`, which starts the logs, and then stores the state with that table's id. No coordinator acts on a table without a state.

**Fix.** None. A coordinator cannot simply delete such a table: a concurrent `backup start` adopts it, and the deletion would then stop an acknowledged backup.
A fix could store the command before the creation, so that a coordinator can complete it. That was not tried.

**Test.** `test_interrupted_backup_start_leaves_no_change_log_without_a_backup` in `crates/sim/src/backup/tests/jobs.rs` is expected to fail. It also checks that a repeated start gives a restorable backup.

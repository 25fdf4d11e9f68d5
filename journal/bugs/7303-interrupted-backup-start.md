# Bug 303: an interrupted `backup start` leaves the groups logging without a backup

**Found by** a review of the backup's code, and reproduced in the simulator by a power loss during the command.

**Symptom.** The command fails, and `backup status` shows no running backup, but the groups log their changes. By the code, each keeps up to 1 GiB, and a restore or an import fails while a group keeps over a quarter of that. No data is lost.
Repeating `backup start` ends the condition. So does `backup stop`, which deletes the table whatever the state says.

**Cause.** `try_start_backup` creates the table `system:backup`, which starts the logs, and then stores the state with that table's id. No coordinator acts on a table without a state.

**Fix.** A coordinator cannot simply delete such a table: a concurrent `backup start` adopts it, and the deletion would then stop an acknowledged backup.
The command therefore stores the new state under another name before it creates the table, and a coordinator that finds the table without a state completes it. The stored command names the backup that it replaces, so it is completed at most once.
A table that an earlier release left has no stored command, and still needs `backup start` or `backup stop`.

**Test.** `test_interrupted_backup_start_leaves_no_change_log_without_a_backup` in `crates/sim/src/backup/tests/jobs.rs` failed before the fix. It also checks that a repeated start gives a restorable backup.

# Bug 187: A copy that took over hid the original's seconds, or took a live backup

**Found by** the independent test of the fix of [183](7183-paused-seconds-restore-copy.md). A paused copy that was confirmed later published its own paused seconds over the original's. `backup stop` and `backup start` on a copy paused the running original.

**Cause.** Every paused cluster counted as the original. A new backup has the highest name, and looked only for manifests above it.

**Fix.** A cluster whose addresses or directories have changed starts from a new base if another history has written. A new backup watches the whole destination for 20 s if that has manifests which its predecessor did not write, and inherits an unconfirmed state.

**Cost.** That wait.

**Test.** `test_copy_that_takes_over_does_not_publish_its_paused_seconds` and `test_new_backup_of_a_copy_pauses_while_the_original_is_writing` in `crates/sim/src/backup/tests/`.

# Bug 188: A restore hid why it could not load its tokens

**Found by** the independent test of the fix of [13](7013-restore-drops-tokens.md). On disks that filled after the items were loaded, the job showed no error and the clients' writes stayed refused.

**Cause.** A committed restore repeats the load after every error, and only logged it.

**Fix.** Partial. The job's phase has the last error, which the command prints. The job still waits for space for up to ten minutes: if it failed, the loaded tokens would acknowledge trades whose tables are gone.

**Cost.** None.

**Test.** `test_restore_keeps_its_names_reserved_until_it_has_loaded_the_tokens` in `crates/sim/src/backup/tests/` checks the phase. `test_restore_whose_tokens_meet_full_disks_ends_within_a_minute` is expected to fail.

# Bug 188: Full disks held a restore in the load of its tokens

**Found by** the independent test of the fix of [13](7013-restore-drops-tokens.md). On disks that filled after the items were loaded, the job showed no error and waited for ten minutes. Its tables could not be deleted, so the clients' writes stayed refused.

**Cause.** A committed job must not fail, since its loaded tokens would acknowledge trades whose tables are gone. It repeated the load after every error, only logged that, and had given its tables names that no client can use.

**Fix.**

- The job's phase has the last error, which the command prints.
- Up to 20,000 tokens of a job, divided equally among its tasks, go into the reserve of a full disk. That is under 4 MB, and a repeated task stores nothing again. The limit is fixed because the reserve must hold a log and a checkpoint.
- With more tokens the job waits, and DeleteTable accepts a reserved name. The controller names and deletes that table in one step, which leaves the state of a deletion just after the restore. The job loads its tokens into the freed space and publishes the other tables. Deletion protection applies, and cannot be removed before the publication.

The job does not delete its tables by itself: it would have to hold their names until every loaded token has expired, which would refuse the next restore for those ten minutes.

**Cost.** None.

**Tests.** `test_restore_whose_tokens_meet_full_disks_ends_within_a_minute`, `test_table_whose_restore_waits_for_its_tokens_can_be_deleted`, and for the phase `test_restore_keeps_its_names_reserved_until_it_has_loaded_the_tokens`, in `crates/sim/src/backup/tests/`.

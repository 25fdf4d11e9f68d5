# Bug 185: An outage at the end of a restore left its lease and temporary objects

**Found by** the independent test of the operator's tools. The lease suspended the retention for 24 hours, and the sorted log stayed for ever.

**Cause.** The job removed their names from its state before its only attempt to delete them.

**Fix.** It first stores them in a state of their own, and the coordinator repeats the deletion for ended jobs. If the key may not delete, it logs a warning and gives up, and the lease expires as before.

**Cost.** The cluster keeps the source's S3 key until then.

**Test.** `test_objects_of_a_restore_are_deleted_after_an_outage_at_its_end` in `crates/sim/src/backup/tests/`.

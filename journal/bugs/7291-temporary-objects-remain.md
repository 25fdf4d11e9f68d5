# Bug 291: temporary objects of jobs were never deleted

**Found by** a review of the backup's code, and confirmed in the simulator. Objects stayed under `temporary/` after a failed restore, and after the expiry of a lost job's lease.

**Cause.** A task could complete its upload after the deletion at its job's end. The expiry of a lease deleted only the lease. No deletion knew the file `NAME#1`, which a process leaves in a directory if it is killed during an upload.

**Fix.** The deletion is repeated for ten minutes. An expired lease is deleted after its job's objects. Every deletion, that of the retention too, includes interrupted uploads.

**Regression.** The lease was now deleted last, after the command had returned. The independent test of this fix stopped a cluster right after its restore, and the lease then suspended the source's retention.
A job now reports its end only after the first deletion, or after a minute of it (`test_restore_reports_its_end_only_after_the_deletion_of_its_lease`).
A new coordinator repeats that deletion, which the next independent test found missing (`test_next_coordinator_deletes_the_lease_before_it_reports_the_end`).

**Cost.** Two listings every 5 s for at least ten minutes after a job, during which the cluster keeps the source's key. A lost cluster's objects stay if no backup runs to that source, as does an upload that ends later still. Empty directories stay too.

**Test.** `test_object_that_a_task_writes_after_the_failure_of_its_job_is_deleted` and `test_objects_of_another_clusters_job_are_deleted_once_it_stops_renewing_its_lease` in `crates/sim/src/backup/tests/jobs.rs`, and `test_file_of_an_interrupted_upload_is_deleted` in `crates/object-store`.

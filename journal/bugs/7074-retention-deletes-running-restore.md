# Bug 74: Retention deleted the base of a running restore

**Found by** the independent test of open leads. A restore whose time left the retention period failed with a missing object.

**Cause.** The deletion knew nothing of jobs, which can run on another cluster.

**Fix.** A restore or an export writes a lease object, renews it hourly and deletes it at its end. The deletion stops at the lowest leased manifest.

**Cost.** A job whose cluster is lost delays deletions by up to a day.

**Test.** `test_retention_keeps_the_objects_of_a_running_restore` in `crates/sim/src/backup/tests/`.

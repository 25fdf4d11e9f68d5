# Bug 112: A read-only key created a system table

**Found by** the independent test of guards. `job_status` on a new cluster created `system:jobs`.

**Cause.** The request opened the state's table, which creates it.

**Fix.** Reports look the table up, and return the default state without it.

**Cost.** None.

**Test.** `test_job_status_creates_no_table` in `crates/sim/src/backup/tests/`.

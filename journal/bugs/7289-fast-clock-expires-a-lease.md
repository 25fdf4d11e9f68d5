# Bug 289: a wrong wall clock expired the lease of a running restore

**Found by** a review of the backup's code, and confirmed in the simulator. The clocks were set two days ahead during a restore whose second left the retention period, and it failed with a missing object.

**Cause.** The job's wall clock wrote the lease's expiry, and the backup's wall clocks read it.

**Fix.** The backup's coordinators count the monotonic time in which a job has added no lease, and keep it in their state. A lease ends after a day of that.

**Cost.** The day of a lost job starts at the first deletion that sees its lease, and omits downtime. The backup's state gains one field.

**Test.** `test_fast_clock_does_not_expire_the_lease_of_a_running_restore` in `crates/sim/src/backup/tests/jobs.rs`.

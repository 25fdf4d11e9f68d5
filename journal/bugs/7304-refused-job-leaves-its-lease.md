# Bug 304: a refused job left its lease

**Found by** the independent test of the fixes of bugs 298-302. Of two exports that started together, the refused one suspended the retention for a day.

**Cause.** A job writes its lease before it stores its state, and did not delete it if another job was stored first.

**Fix.** It deletes the lease if its state is certainly not stored. After a crash or an unknown outcome, the lease still lasts until its expiry.

**Test.** `test_restore_that_loses_to_a_concurrent_one_leaves_no_lease` in `crates/sim/src/backup/tests/jobs.rs`.

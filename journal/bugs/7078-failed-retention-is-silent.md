# Bug 78: A failed deletion of expired objects was never reported

**Found by** the independent test of backups. With deletions denied, the bucket grew while the status advanced its earliest time.

**Cause.** Nothing read the deletion's result, and only the next expiry repeated it.

**Fix.** The state records how far the objects are deleted, so each round repeats a failed or interrupted deletion. The status and the log show the error.

**Cost.** None.

**Test.** `test_failed_deletion_is_reported_and_repeated` in `crates/sim/src/backup/tests/`.

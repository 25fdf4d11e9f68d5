# Bug 15: `tests/promises` failed once for an unknown reason

**Found** shortly before commit 088723a ([entry 500](../decisions/500-promises-of-the-fifth-version.md)). Its logs were lost.

**Not reproduced.** The test passed over 20 times directly afterwards. Its two failures since then had known causes, and neither broke a promise about data: a limit on the age of signatures that was removed
again ([bug 37](7037-replayed-write.md)), and [bug 222](7222-admin-request-misses-new-table.md). The latter was already in the code then, and the test's set-up can meet it, but nothing shows that it was that failure.
Longer records with an independent checker found no new violation either ([entry 681](../decisions/681-promises-after-the-second-fixes.md)).

**Fix.** None. A failed run now prints each node's last warnings ([bug 41](7041-gaps-of-the-promise-test.md)), so another one can be explained.

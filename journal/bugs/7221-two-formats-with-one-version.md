# Bug 221: two formats had one version

**Found by** the independent test of the storage fixes. A build of commit 213604a opened a later build's directory, took the log's parity blocks for damage, and truncated it.
By reading, the two builds also accepted each other's frames, in which the older one's `Probe` was the newer one's `Revoke`. That could have dropped the intents of an acknowledged transaction.

**Cause.** Version 5 was in no release, so later fixes changed it without raising it. But it had been on main, where anyone could build it.

**Fix.** Data directories and frames are version 6, so each build refuses the other's frames, and the older one refuses the newer directory.

**Cost.** None beyond the restart of all nodes, which the upgrade needed anyway.

**Test.** `test_committed_data_directories_are_read_whole` opens an archive of each version. No test runs an older build, so the refusal was checked once, with the finder's script.

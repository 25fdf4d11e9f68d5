# Bug 138: A restore held 64 catalogs in memory

**Found by** the independent test of the operator's tools. With 5 MB of tags, an export of an empty table took 850 MB and caused elections. It was a regression of [661](../decisions/661-backup-gaps-and-long-logs.md).

**Cause.** The chain of manifests was read 64 ahead, and each was decoded whole.

**Fix.** Only a manifest's first fields are decoded, and the read-ahead is limited to 16 MB.

**Cost.** None.

**Test.** `test_restore_reads_ahead_only_few_large_manifests` in `crates/sim/src/backup/tests/`.

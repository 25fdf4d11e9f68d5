# Bug 52: One failed sync of the MANIFEST discarded the store

**Found by** the independent test of storage. After one EIO from `fdatasync`, the restart found a table file missing, and a one-node cluster lost everything.

**Cause.** The record that adds a checkpoint's file had reached the MANIFEST, but RocksDB rolled the ingestion back and deleted the file.

**Fix.** Deletions during an ingestion are deferred. After a failure that can have followed the write of the record, the file stays until an ingestion succeeds.
A start removes it if the MANIFEST does not name it.

**Cost.** One checkpoint's disk space between such a failure and the next checkpoint.

**Test.** `test_failed_sync_of_the_manifest_leaves_a_store_that_opens` in `crates/rocksdb/tests/damage`.

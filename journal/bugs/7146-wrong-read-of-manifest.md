# Bug 146: one wrong read of the MANIFEST destroyed an intact store

**Found by** the independent test of the fixes of storage. RocksDB took a wrongly read length for a torn end, and replaced the file.

**Fix.** A failed attempt to open the store puts the old MANIFEST back; see [bug 53](7053-transient-error-discards-store.md).

**Test.** `test_one_read_of_the_manifest_that_ends_early_loses_no_checkpoint` in `rocksdb/tests/damage/io_errors.rs`.

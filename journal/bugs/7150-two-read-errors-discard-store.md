# Bug 150: two failed reads, at any distance, discarded an intact store

**Found by** the independent test of the fixes of storage. Failed reads of a new checkpoint's file counted as repeated damage.

**Fix.** They are I/O errors, and a recorded cause expires after an hour; see [bug 53](7053-transient-error-discards-store.md).

**Test.** `test_failed_reads_of_new_checkpoints_record_no_damage` in `rocksdb/tests/damage/io_errors.rs`.

# Bug 149: one failed read at a start undid acknowledged transactions

**Found by** the independent test of the fixes of storage. After a crash within a checkpoint, the start took the previous checkpoint's metadata, and replayed the log over the newer store.

**Fix.** That copy is never used while it can be stale; see [bug 53](7053-transient-error-discards-store.md).

**Test.** `test_failed_read_of_the_metadata_never_returns_the_previous_checkpoint` in `rocksdb/tests/damage/io_errors.rs`.

# Bug 29: A slice of uninitialized memory, and no limit on table descriptors

**Found** by reading, in entry 350. Neither has shown in a run.

**Cause.** The file adapter made a `&mut [u8]` of RocksDB's uninitialized buffer, which is undefined behaviour. Each table file also keeps two descriptors open, without a limit.

**Fix.** The adapter zeroes the buffer first.

**Left.** A store whose files exceed the descriptor limit stops the node with "Too many open files". Nothing is lost, and a start with a higher limit recovers.

**Cost.** One `memset` for each read that RocksDB makes. Most point reads do not go through RocksDB.

**Tests.** `test_read_initializes_the_whole_buffer` in `crates/rocksdb/src/tables/adapter.rs`; `crates/rocksdb/tests/descriptors.rs` is expected to fail.

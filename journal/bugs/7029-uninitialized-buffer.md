# Bug 29: A slice of uninitialized memory, and no limit on table descriptors

**Found** by reading, in entry 350. Neither has shown in a run.

**Cause.** The file adapter made a `&mut [u8]` of RocksDB's uninitialized buffer, which is undefined behaviour. Each table file also keeps two descriptors open, without a limit.

**Fix.** The adapter zeroes the buffer first. A node that has only the descriptors left that its merges need, or a sixteenth of its limit, counts as having a full disk: it refuses client writes, and logs the cause.
The first version took the lowest free number for the count and reserved nothing for merges, and an independent test still made a single node exit.

**Left.** Before Linux 6.2 the count is still the lowest free number, so the guard can miss the limit. A follower must store what its majority accepts, so a node that alone has a low limit still stops with "Too many open files". Nothing is lost, and a start with a higher limit recovers.
Closing idle table files would remove the limit. The batched reads rely on RocksDB keeping each table open, and an obsolete file is reused once it is closed, so that was not built.

**Cost.** One `memset` for each read that RocksDB makes. Most point reads do not go through RocksDB. Two system calls in each tick.

**Tests.** `test_read_initializes_the_whole_buffer` in `crates/rocksdb/src/tables/adapter.rs`, and `crates/rocksdb/tests/descriptors.rs`, whose second test is expected to fail.
Its first test now ticks before each write. Without that, it lowers the limit after the last check and starts a checkpoint at once, which passed 299 of 300 runs and depends on the scrubber's open files.
A node cannot do that: its limit is set before the store opens, it checks at the start, at each tick and after each checkpoint, and only a checkpoint or a merge adds tables.

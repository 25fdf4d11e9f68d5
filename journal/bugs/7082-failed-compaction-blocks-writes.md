# Bug 82: One failed I/O of a compaction made a node refuse writes

**Found by** the independent test of storage. After one EIO or EDQUOT the node kept leading and reported health, but no checkpoint succeeded again.

**Cause.** RocksDB stored the error and returned it from every ingestion. Its text was taken for damage or for a full disk, both of which are retried without limit.

**Fix.** Every background error now has one of two outcomes. A compaction's failed read or lack of space, EDQUOT included, is cleared and retried; RocksDB recovers from other
ENOSPC errors by itself. Any other error stops the node. A failed write is no longer taken for damage, and a file whose reads keep failing although 100 inspections find it intact stops the node too.

**Cost.** One failed write of a compaction restarts the node.

**Test.** `test_failed_call_of_a_compaction_is_retried_or_stops_the_node` in `crates/rocksdb/tests/damage`.

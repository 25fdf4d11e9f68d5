# Bug 53: One EIO discarded an intact store

**Found by** the independent test of storage. One read of the scrubber failed on each of three nodes, and the next starts moved all three stores away.

**Cause.** One EIO counted as an unreadable sector, and the start trusted the marker file. The start had the same flaw: one failed read while RocksDB opened
was damage, and an error in listing the store, reading `log/checkpoint` or looking for its pending copy was read as "absent".

**Fix.** `read_confirmation.rs` has the rule: repeat the read, and call it unreadable only if the device answers another read meanwhile. The marker now only names a file. The next
start copies that file sector by sector, and keeps the original if a sector stays unreadable; the zeros are then repaired like any damaged block. That also ends the replacement of a store
for a hard link or for over 256 damaged blocks. A checksum error that names no file must stop two processes before it replaces the store. The three errors at a start fail that start.

The independent test of this fix found one more: RocksDB takes a wrongly read record length for a torn end, and replaces the MANIFEST before the node can object. A failed attempt to open the store now puts the old one back.
It also found two older ones. After a crash within a checkpoint, one failed read made a start take the previous checkpoint's metadata and replay the log over the newer store, which undid transactions; that copy is now
never used while it can be stale. And two failed reads of a new checkpoint's file, at any distance, counted as repeated damage; they are I/O errors now, and a recorded cause expires after an hour.

**Cost.** A start after such a stop copies one table file. An outage of reads beyond about a second still stops the node.

**Tests.** `io_errors.rs` in `crates/rocksdb/tests/damage`: single failed reads of the scrubber and of a start, an outage, and an unreadable sector.

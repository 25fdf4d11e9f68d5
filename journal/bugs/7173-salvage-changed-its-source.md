# Bug 173: a salvage changed the directories that it read

**Found by** the independent test of the operator's tools. A salvage rewrote the log and the MANIFEST, upgraded a directory of version 4, and failed on a read-only mount.

**Cause.** It opened each directory as a node does. That can also truncate a damaged log and start compactions, in what may be the last copy.

**Fix.** It opens a temporary directory with symbolic links to the tables and the segments, and holds the source's lock. No compaction runs there. A table is copied before a repair, a free segment is replaced
before a write, and a link never becomes a spare file.

The same test found that a start on a file system without hard links failed with a misleading hint. The start now checks that first, and says so.

**Cost.** About 25 MB in `TMPDIR` for each shard.

**Tests.** `crates/rocksdb/tests/damage/overlay.rs`.

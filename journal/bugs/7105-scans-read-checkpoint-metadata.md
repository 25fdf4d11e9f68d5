# Bug 105: with a large catalog, empty Scans read all of it from disk

**Found by** the independent test of guards and limits.

**Symptom.** With 1,250 tagged tables, a Scan of an empty table took 22-54 ms on the shard's thread, and 1,280 of them a second cost the nodes their leaderships.

**Cause.** The checkpoint metadata, which holds the node's copy of the map and its unapplied Raft entries, is the last value of a checkpoint's table file. A seek past the
file's data read the block of the next key, which was that value of 24 MB.

**Fix.** Metadata that exceeds one block is preceded by a sentinel whose value fills a block, so such a seek ends there. Compactions keep both in one file.

**Cost.** 8 KiB in each such checkpoint. Files of earlier builds lack the sentinel until they are compacted. Every checkpoint still writes the whole map.

**Test.** `test_scan_beyond_the_last_key_does_not_read_large_metadata`.

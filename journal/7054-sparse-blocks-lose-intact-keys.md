# Bug 54: Damaged blocks with no common key ended a group

**Found by** the independent test of storage, with one flipped bit on each node in a checkpoint that had changed 8 of 4,000 items.

**Cause.** A block's whole key range counted as lost. In a small checkpoint that spans whole tables, so the three ranges overlapped.

**Fix.** Each new table file has a 64-bit checksum of its keys. The scrubber parses the damaged block anyway, if necessary with each single bit flipped, and if the keys add up to
the checksum, only they are lost. Their values still come from another replica.

**Left.** If more than one bit of the keys is destroyed, if a file has two damaged blocks, or if an earlier release wrote it, the range is lost as before. The file's filter cannot help: it can
say that a known key was not in the block, but not that the block had no other key, and a key that all three replicas lost would vanish without a trace. That needs a second copy of every key.

**Cost.** One more hash for each key that a checkpoint or a compaction writes.

**Tests.** `test_sparse_block_with_damaged_values_or_one_flipped_bit_loses_only_its_keys` in `crates/rocksdb/tests/damage`; `test_sparse_block_with_destroyed_keys_loses_no_other_key` is expected to fail.
The process test of flipped bits under load demanded that over 800 KB are copied for 540 KB of damaged items, which is this bug. Its minimum is now the items themselves.

# Bug 24: A damaged index discarded the store

**Found** in [410](410-repair-of-damaged-ranges.md), and shown by the independent test of earlier leads: one flipped bit on each of three stopped nodes ended the cluster.

**Cause.** RocksDB does not open a store with one unreadable index, and the node then replaced the whole store.

**Fix.** The start finds the data blocks by their restart points and checksums, and writes the index anew, byte for byte as RocksDB had. One flipped bit in the footer, the list of
metadata blocks or the properties is corrected by their checksums. Dropping the file would not do: a checkpoint's file spans every group.

**Left.** Wider damage to those three parts, any damage to a file's range deletions or to the MANIFEST, and a damaged index beside a damaged data block of the same file still cost the store.
An unreadable sector or a hard link still stops the node once, so it needs a supervisor that restarts it.

**Cost.** None without damage.

**Tests.** `test_destroyed_indexes_of_checkpoints_and_compactions_are_rebuilt` and `test_flipped_bit_in_the_properties_the_block_list_or_the_footer_is_corrected` in `crates/rocksdb/tests/damage`;
`test_destroyed_footer_costs_less_than_the_store` is expected to fail.

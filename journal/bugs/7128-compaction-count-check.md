# Bug 128: Compactions did not check their record counts

**Found** by reading [410](../decisions/410-repair-of-damaged-ranges.md). No key is known to have been dropped.

**Cause.** A discarded block had one entry, so its file had fewer than its properties state, and RocksDB's check was turned off.

**Fix.** The block now repeats its deletion as often as the file lacks entries, and the check is on. A mismatch makes the scrubber inspect the inputs, which gives a block that an earlier release
discarded its missing entries. Any other mismatch installs no output, and stops the node after 100 tries.

**Cost.** None.

**Tests.** `test_file_with_many_discarded_blocks_passes_the_count_check_of_a_compaction` and `test_block_that_an_earlier_release_has_discarded_does_not_stop_compactions` in `crates/rocksdb/tests/damage`.

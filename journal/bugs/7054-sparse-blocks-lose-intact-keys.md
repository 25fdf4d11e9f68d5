# Bug 54: Damaged blocks with no common key ended a group

**Found by** the independent test of storage, with one flipped bit on each node in a checkpoint that had changed 8 of 4,000 items.

**Cause.** A block's whole key range counted as lost. In a small checkpoint that spans whole tables, so the three ranges overlapped.

**Fix.** Each new table file has a 64-bit checksum of its keys. The scrubber parses the damaged block anyway, if necessary with each single bit flipped, and if the keys add up to
the checksum, only they are lost. Their values still come from another replica.

That could not help with destroyed keys, two damaged blocks or a file of version 4. So each table also has a metadata file that lists the keys of each block. The scrubber writes it for older tables.

The limit was 4,096 lost keys in a file, which one lost checkpoint exceeds. Further keys now share a budget of 8 to 32 MiB, and a key that a newer file has replaced or deleted is not lost at all.
A repair deletes single keys as such, and not as ranges, which would slow every read.

**Why it is safe.** A key counts as replaced only if a valid block or range deletion of a newer live file has it, and no snapshot is open that could read the older version. A successful read would prove nothing, since a cache can have the block.
The newer file is in the synced manifest, and no block is discarded until the copy of that checkpoint's metadata is current, so no restart goes back behind it. A list is read from a block that passed its checksum, and its own checksum is seeded with a random number of that table. A list that fails it is ignored, and the range is lost as before.

**Left.** The range is lost if the list is damaged too, if the block was damaged before its list was written, or beyond the budget, since each is a range in the log and in every checkpoint until the repair.
Without any copy of the keys, two files that differ only in a destroyed key are the same bytes, so nothing smaller than the range is safe. A salvage discards only the blocks of a file that it recreates, so otherwise it takes the whole range from another directory.

**Cost.** Each new table is read once more, from the device with `--direct-io`, and each key is stored twice. Keys are prefix-compressed, so that is their unshared bytes plus two.

**Tests.** `test_sparse_block_with_destroyed_keys_loses_no_other_key` and `test_destroyed_sparse_blocks_lose_only_their_keys_also_in_a_table_of_an_earlier_release` in `crates/rocksdb/tests/damage`.
The same with a destroyed list is expected to fail, and so is `test_missing_table_beyond_the_key_budget_loses_only_its_keys`.
The process test of flipped bits under load demanded that over 800 KB are copied for 540 KB of damaged items, which is this bug. Its minimum is now the items themselves.

**Later: a limit.** The two executions are those under "Left": the destroyed block either overwrote a key between its bounds, or did not, and an older table has a value for that key in both.
The budget of lost keys is a bound on memory, and not a proof. The remedy for both is the copy of the range from another replica, or a restore if all replicas have lost it. The two tests that were expected to fail now check that every key is right after that copy.

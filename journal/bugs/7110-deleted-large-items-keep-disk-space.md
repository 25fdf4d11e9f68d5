# Bug 110: deleting large items freed no disk space beside many small ones

**Found by** the independent test of storage.

**Symptom.** 12 minutes after the deletion of 1,500 items of 300 KB among 150,000 small ones, the store had 352 MB for 3.8 MB of data.

**Cause.** Every trigger of a compaction assumed that a deletion frees the mean value size, and that an overwrite frees nothing.

**Fix.** A checkpoint reads the old values of a sample of its keys. Changes that free over twice the mean size are attributed to the table file that holds them, and
follow it through compactions until they reach the base of their slice. The existing thresholds then apply to that estimate.

The samples are kept in `store/shrinkage`, so a restart between a checkpoint and its compaction no longer loses them.

**The wait for a checkpoint.** The space returns only after the next checkpoint, which could take 10 minutes, or 3 s on a full disk. Before it, only a read of the old value would tell its size, and a follower's turn must not wait for the disk.
RocksDB's size estimate for one key does not help, because a block's index key lies beyond its last key.

A minute after a checkpoint, each deleted key therefore counts as an item of the largest size. Deletions that could free 1/32 of the store, and a sixteenth of a write buffer, then start the next one.
A large store needs many deletions for that, so the added checkpoints are mostly those of small stores, at most one a minute. Large items that are overwritten by small ones still wait for the periodic checkpoint.

**Cost.** About 256 point reads for each checkpoint, and a small unsynced file.

**Tests.** `test_few_large_values_among_many_small_ones_free_their_space`, with deletions, overwrites and a restart.
`test_deletion_of_a_few_large_values_among_many_small_ones_starts_a_checkpoint_within_a_minute` failed without the second fix.
`test_overwrite_of_a_few_large_values_among_many_small_ones_starts_a_checkpoint_within_a_minute` is expected to fail.

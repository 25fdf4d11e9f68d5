# Bug 110: deleting large items freed no disk space beside many small ones

**Found by** the independent test of storage.

**Symptom.** 12 minutes after the deletion of 1,500 items of 300 KB among 150,000 small ones, the store had 352 MB for 3.8 MB of data.

**Cause.** Every trigger of a compaction assumed that a deletion frees the mean value size, and that an overwrite frees nothing.

**Fix.** A checkpoint reads the old values of a sample of its keys. Changes that free over twice the mean size are attributed to the table file that holds them, and
follow it through compactions until they reach the base of their slice. The existing thresholds then apply to that estimate.

**Cost.** About 256 point reads for each checkpoint. The space returns only after the next checkpoint, which can take 10 minutes. A restart between that checkpoint
and its compaction loses the samples, and the space then waits for later writes.

**Test.** `test_few_large_values_among_many_small_ones_free_their_space`, with deletions and with overwrites.

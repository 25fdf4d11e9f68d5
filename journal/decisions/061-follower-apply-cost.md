# What a follower pays for a write

In a profile of puts, `Storage::put` had 16% of all samples and decoding entries 4.4%. Followers looked up and filled an item
cache that nobody read, and allocated each value twice. With 2.8 GB of data, 58% of the gets during a fill and a run reached RocksDB.

1. Commit fac18f9 caches only the spaces that a leader reads. The price, not measured, is a cold cache after a failover.
2. Commit ad268f1 appends values to arenas and applies entries from borrowed slices. Overwritten values now count until the
   checkpoint, so a hot workload checkpoints sooner.

CPU us for each operation, six alternating rounds without LTO, at a load average of 20-106:

| Build | Put | Median | Transaction | Median |
| --- | --- | --- | --- | --- |
| Before | 103, 100, 107, 111, 125, 94 | 105 | 760, 647, 575, 582, 597, 623 | 610 |
| Cache | 125, 91, 82, 109, 100, 85 | 96 | 792, 613, 448, 546, 609, 1,436 | 611 |
| Cache and arenas | 83, 120, 93, 118, 108, 91 | 101 | 463, 672, 447, 785, 462, 487 | 475 |

The noise exceeds the gain for puts. The cache lookup fell from 4.1% to 1.7% of the samples, and a warm `purlane` then read
RocksDB about 100 times a second on a node. On an idle VM, the final build, with all other changes since, is no faster than the
baseline for puts.

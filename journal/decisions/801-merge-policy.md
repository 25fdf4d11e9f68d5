# The merges of the native store

## The problem

Merges took 13 of a request's 142 µs with data of ten times the memory, and RocksDB's levels made the [tiered slices](422-tiered-slices.md)
need moves between levels that wrote nothing but a manifest. With our own tables a slice is a list, and the policy can be stated directly.
[store.md](../../docs/internals/store.md#merges) has the rules.

## Measurements

The real tables and policy, in memory, with sizes of 1/256: checkpoints of 200 items of 500 bytes, bases of at most 1 MiB, uniform
overwrites, and every due merge run at once. Sizes include key files and tails.

| Slices | Limit of the deltas | Table writes over checkpoint writes | Space over data | Most tables over a key |
| --- | --- | --- | --- | --- |
| 48 | 25% | 4.4 | 1.27 | 9.0 |
| 36 | 12% | 6.0 | 1.14 | 8.0 |
| 251 | 25% | 5.6 | 1.27 | 13.1 |
| 184 | 12% | 7.2 | 1.13 | 10.9 |

A model of keys alone had predicted the space exactly, and 3.6 to 4.5 and 4.8 to 6.1 for the writes. The stores here are larger in
relation to their checkpoints than the model's. In `storage_benchmark`, with 2 GB, table writes were 2.7 to 2.8 times the checkpoints, and RocksDB's 2.5 to 2.8 times.

On a cluster with 3 GB of data and ample space, the first limits of 25% and 8 checkpoint tables lost to RocksDB: background work took 16 µs for each
request in place of 10, and writes stalled at the peak. Eight checkpoints were 22% of that store, so nearly every round rewrote all bases, where RocksDB waited
for 50% and 12 checkpoints. Each cell below is the table writes, the space and the tables over a key, measured as above.

| Checkpoint tables | Limit of the deltas | A checkpoint is 2.7% of the data | The same, with skewed keys | A checkpoint is 0.5% of the data |
| --- | --- | --- | --- | --- |
| 8 | 25% | 3.3; 1.32; 6.9 | 3.1; 1.32; 7.6 | 4.4; 1.27; 10.5 |
| 8 | 50% | 2.7; 1.52; 8.7 | 2.6; 1.48; 9.1 | 3.8; 1.40; 11.2 |
| 8 | 100% | 2.6; 1.62; 8.4 | 2.6; 1.51; 8.5 | 3.9; 1.41; 10.9 |
| 12 | 25% | 3.1; 1.37; 8.4 | 2.9; 1.37; 8.6 | 4.1; 1.28; 11.5 |
| 12 | 50% | 2.6; 1.61; 9.7 | 2.5; 1.50; 10.3 | 3.5; 1.53; 13.3 |
| 12 | 100% | 2.4; 1.77; 11.1 | 2.3; 1.68; 11.1 | 3.5; 1.58; 13.0 |

With ample space the limits are now 12 and 50%, which saves 27% to 32% of the merged bytes, for about three more tables under a cold Query. A higher limit gains little, because
the rules for the number of deltas then rewrite the bases anyway.

## Decisions

**The choice between a delta and a base is made for each slice.** The first design merged a whole store into its bases once the
checkpoint tables exceeded half of them. A store has one large column and up to ten small ones, most of them queues. Each would have
got a tiny delta from every merge of checkpoint tables, and a second merge soon after. Now a slice that is small, or mostly deleted, gets
its base in the same pass.

**A slice never spans columns.** An emptied queue would otherwise join the slice of some items, and its next entries would become
deltas of a 256 MiB base.

**Deleted space is computed from the current tables, not recorded when the deletion is written.** Recording it once is cheaper, but a
slice can split afterwards, and one half would never learn that a dropped table's data is under a range deletion. Only the samples of
replaced large values are recorded, in the tail of the table that replaces them. That replaces a separate file of samples.

**A slice with deltas as large as the limit of a base is merged, whatever the shard's share.** Ascending keys all go to the last
slice. Under the shard's limit alone, that slice could have grown to a quarter of the shard, and its merge would have needed as much free space.

**A covered table is removed by a merge without output,** and not by the checkpoint that covers it. A running merge therefore never loses an input.

**"Half full" compares the tables with the free space.** The first version used the volume's used share. On a volume that other
programs had filled to 80%, a store of 2 GB with 50 GB free was compressed, and merges took 3.0 µs for each KB in place of 1.6. The
values were random, so all of that was wasted. The writer now also skips up to 31 blocks after repeated failures to compress.

**While a slice merge runs, only checkpoint tables are candidates.** The caller first dropped a plan of the wrong kind, so an urgent
slice hid the due checkpoint tables, and the second thread stayed idle.

## Not done

- The new limits were measured only in memory, and not yet on that cluster.
- Bases end up with about half of their limit, because a split is decided from the size of the inputs, overwritten values included.
- A Query reads one extent of each table that has its hash key. Under uniform writes those are all tables; see [800](800-table-format.md).

# Cold reads with data at ten times the memory

## Problem

Three nodes on six cores, each with `--memory 640MB --direct-io` and 6.2 GiB of items, should serve `new-keys` at 18,000 item writes/s in limit. Commit 088723a served 14,278. The disk has
room for no larger setup, and this one is unfavorable: the item cache is 130 MiB, a fifth of the memory and 6% of what a node leads.

## Changes

| Change | Gain by itself |
| --- | --- |
| A full cache admits an item whose hash key is popular, up to 256 for each | Prefetches/s at 18,000 item writes/s: 17,700 and 17,200 with it, 20,500 and 19,600 without. One run of each was overloaded. |
| One `MultiGet` for a batch, in place of a `Get` for each key | CPU for a key in a store of 17 runs, three alternating runs: 27-30 to 20-22 us in batches of 16; equal in batches of 2; **58-64 to 66-73 us** for a single key |
| A scan reads a few evicted values of its range one by one | Scans that the shards read from the disk: 52 to 0-9 a second, in runs that differ in other changes too |
| Compaction at twice the log's rate | At most 26-34 sorted runs instead of 33-40, likewise |
| Prefetch threads at a lower priority | None in latency; see below |
| A waiting request's values stay cached; 64 KiB of read-ahead instead of 256 | Not measured apart |

An item with a new sort key is read about four times in its life, so its own reads never earn it a slot. [Entry 271](271-item-cache-size-and-admission.md) had rejected
admission by hash key, without that workload and without a limit. A simulation of the keys alone gives the percentage that misses after four minutes:

| Policy | Point reads | Queries |
| --- | --- | --- |
| Probation and ghosts, with reused keys | 44 | 55 |
| The same with new keys | 50 | 59 |
| Also by hash key | 43 | 50 |
| **And the victim is the least popular of four** | 42 | 46 |
| Of sixteen, which visits twice the slots | 41 | 43 |
| Knowing every player's rank | 41 | 41 |

## What failed

- Seventeen assignments of priority, time slice and CPU to the threads, switched every 2 s at 15,000 item writes/s. The median second's p99 was 18-31 ms with each.
- Waking a second reader for 2-6 jobs instead of 16, and at least 2 ms between syncs. Overloads that outlasted the switches spoiled that comparison, so these remain untested.

## Roofline

The rate is now served for minutes at best, and at a p99 far above 10 ms. In the best run, an idle machine took 5.5 of the six cores for it:

| Threads | Cores at 18,000 item writes/s |
| --- | --- |
| Shards | 1.8 |
| HTTP | 1.4 |
| Point reads, 60 us each | 1.1 |
| Scans | 0.4 |
| Compaction and checkpoints | 0.5 |
| Log | 0.3 |

The shared disk is over 80% busy before its syncs ([entry 422](422-tiered-slices.md)). A request passes several queues of two nearly saturated resources.
The miss rate is within two points of the best for this cache size, so what remains is the cost of a miss, against a roofline of 20 us ([entry 321](321-batched-cold-reads.md)), and more memory for the cache.
A reader of RocksDB's files that needs no second pass could save about 0.7 cores. It was not built.

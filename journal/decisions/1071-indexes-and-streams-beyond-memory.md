# Indexes and streams beyond memory

**Problem.** Both had been measured only with the data in memory. A consistent Query of an index had a p99 of 123-397 ms against a target of 150, and a backfill made 12-20 MB/s against 30.

## Method

`feeds.py --memory-mib 256 --direct-io --size-mib 640 --write-rate 2000 --duration 8 --client-threads 1` ran three nodes on one core each, with 632 MiB of items and the generator on a fourth core.
Release builds alternated three times: "before" is 7cf37bb3, and "after" is 5336698b with the two changes below. Every item verified in each run.
Compilers and other clusters shared the disk and kept the load average of the 32 cores between 95 and 380. No run was within the latency limits, even without a feed, so the tails mostly show that machine.

## Changes

1. **Marks of the root group around each round.** A round's watermarks reached readers only with the next round, and a read's ticket came from the round before. Each cost one interval.
   The root groups now get a mark after each round, and before it if the interval is long. With 200 groups, a read waits for three rounds in place of five; that is counted in a unit test, not timed.
2. **A new index is spread before its backfill** ([bug 581](../bugs/7581-index-stays-in-one-group.md)), and the pause of a page runs beside the next request. These two were not measured apart.

| Measure | Before | After |
| --- | --- | --- |
| Stream lag, p50 in ms (change 1) | 218, 204, 206 | 128, 107, 111 |
| Its p99 | 334, 289, 324 | 225, 179, 528 |
| Consistent Query of a keys-only index, p50 in ms (change 1) | 69, 59, 55 | 49, 53, 55 |
| Its p99 | 110, 111, 85 | 150, 103, 127 |
| The same with all attributes, p50 | 79, 76, 54 | 54, 52, 57 |
| Its p99 | 162, 150, 81 | 99, 338, 87 |
| Keys-only backfill, MB/s for each node (change 2) | 19.1, 18.5, 20.1 | 24.5, 22.7, 22.7 |
| Backfill with all attributes | 4.3, 5.0, 5.0 | 7.0, 6.1, 7.0 |
| Its CPU-seconds for a GB | 118, 106, 115 | 86, 82, 75 |
| Peak with a keys-only index, as a share of that without a feed | 84%, 84%, 82% | 94%, 91%, 65% |
| With all attributes | 49%, 42%, 72% | 71%, 71%, 70% |
| With a stream of both images | 51%, 58%, 51% | 35%, 50%, 56% |
| Peak without a feed, in item writes/s | 9,900, 11,000, 12,500 | 8,800, 10,100, 10,300 |

The Query's p99 did not improve. It was 3 to 8 times that of PutItem in the same step, and the runs of 528 and 338 ms had a PutItem p99 of 315 and 65 ms.
Neither change runs without a feed. The peak without one was still lower in each "after" run, while it rose from pair to pair; that was not isolated.

## What stands in the way

| Miss | Profile |
| --- | --- |
| Backfill with all attributes | Each entry is replicated twice, in the queue and in the index, and then merged at a random key. In 5 s of a "before" run, the three nodes wrote 79 MB/s of log, 72 of checkpoints and 82 of merges, for about 13 MB/s of items. They used 1.4 of three cores, and checkpoints stalled writes 40% of the time. The index's own three replicas need 39 MB/s of those 233. Sending sorted files to the owners would avoid the queue and the merges, and needs new messages. |
| Keys-only backfill | `--migration-rate` caps it at 33.5 MB/s, which is 6.6 s here. It takes about 9 s, including the barrier, the spread and the last wait. |
| Peak with both images | An item write of 2 KB logs two images twice. At about 5,000 item writes/s the nodes wrote 122 MB/s of log and 249 MB/s of checkpoints and merges, used 2.5 cores, and refused writes for their storage backlog. `memmove` had 13% of the CPU time, and nothing else over 2.1%. |
| Consistent Query of a local index | Three runs of "after" alone had a p50 of 23, 11 and 12 ms, and a p99 of 72, 86 and 231 ms beside a PutItem p99 of 40, 37 and 183 ms. It waits for the next batch, up to 10 ms, and then for three replicated requests in turn. |
| Index lag | Its p99 was 29-146 ms, and followed that of PutItem. A delivery is the same batch interval and three requests. |

## A wrong guess

A backfill fills a quarter of each queue, 64 MB, which is more than the write buffer of these nodes. Its records therefore reach the store's files, and are read back from there. A limit of 2 MiB was expected to save much of that.
In three alternating runs it gave 7.8, 7.1 and 7.2 MB/s against 7.3, 7.5 and 6.8, and 68, 80 and 69 CPU-seconds for a GB against 81, 78 and 74. It was not kept.

A first run of 7cf37bb3 with 760 MiB measured the stream right after the index with all attributes, while the disk was saturated. It served only 1,190 of 2,000 item writes/s, with a lag of 4 s. The runs above measure that index last.

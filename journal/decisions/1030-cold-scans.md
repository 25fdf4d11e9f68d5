# Cold Queries and Scans

## Problem

[Entry 931](931-the-request-path-on-the-native-store.md) had single timings in which a cold Query or Scan took 1.5 to 3 times as long as with 7d50ad21. `cold_scans.py` now reads data that no cache holds,
on three nodes with `--memory 256MB --direct-io`, and `strace` showed each read.

## What the reads showed

- **The Query of a whole inventory had no regression.** It waits for the disk once, and reads 172 KiB against 170.
- **A lone Scan was slow by design.** For a second after other requests, the budget paces it. It took 9-13 ms on an idle cluster and 17-33 right after Queries, against 7-11 with 7d50ad21.
- **A parallel Scan beside other requests had regressed.** Each reply of 128 KB ([entry 941](941-bulk-jobs-in-short-steps.md)) prefetched the rest of its page, which the other segments evicted. A page of 1 MB read up to 12.7 MB, against 3.7.
- **In both builds the shard's own thread waited for the disk.** A parallel Scan evicted its prefetched blocks before their steps ran. A lone page did so for its last tenth, because the prefetch counted stored bytes and the page counts item sizes.
- A page or a `Limit` waited for the disk 3 to 12 times in sequence, because the reads of each table grew from one block. A hash key of 0.5 to 1 MB was read twice.

## Changes

| Change | Its own effect |
| --- | --- |
| A prefetch reads all tables up to one key at once. The key follows from the limits and from the largest table. | A Query of 1 MB waits once instead of 6 or 7 times, and `Limit` 50 about once instead of 3 times. `Limit` 10 reads 99 KiB instead of 82. |
| It counts item sizes | The shard's thread reads nothing for a lone page, instead of up to 330 KiB. |
| A hash key is read past the block cache only if it fits the item cache | A page of 400 KB items reads 1,172 KiB instead of 2,589. |
| A Scan prefetches each step, and not its page | Beside other requests, a page of 32 segments reads 3.4 MB instead of 12.7. A lone page reads a quarter more. |
| A shard runs at most four such prefetches at once, of its six threads | On an idle cluster, the shard's thread reads 46 KiB for a page of 32 segments instead of 1,257. |

Those are single runs on a busy machine, where the bytes repeat and the times do not. The next table has three alternating runs of plain release builds on an idle AMD EPYC VM, each with a new cluster. Migrations after the fill added to some of its cells.

| | Before | After |
| --- | --- | --- |
| **Scan by 32 clients:** median page, ms | 99, 255, 127 | 33, 35, 172 |
| KiB that a shard's thread read for a page | 1,241, 1,482, 1,752 | 9, 10, 67 |
| **The same beside GetItem:** median page, ms | 641, 278, 315 | 86, 272, 127 |
| KiB read for a page | 8,931, 2,039, 8,357 | 2,431, 3,674, 2,095 |
| **One client, median ms:** Scan of 1 MB | 6.3, 8.9, 7.8 | 5.3, 6.3, 6.3 |
| Scan with `Limit` 100 | 1.8, 3.2, 4.8 | 1.5, 2.3, 1.6 |
| Query with `Limit` 50 | 2.0, 1.6, 1.6 | 1.4, 1.3, 1.4 |
| Query of 1 MB of 100 B items | 11.8, 11.4, 9.8 | 11.1, 7.9, 7.8 |
| The same of 4 KB items, which did not improve | 5.3, 3.7, 4.9 | 5.7, 7.0, 4.3 |

This disk answers in 0.1 ms, so a large Query is bound by the CPU. The fewer waits should matter more on a network volume, which was not measured.

## Failed attempts

- **A share of each table in proportion to its size.** The deltas of a range are uneven, so one table fell short at nearly every step, and a page read 2.8 MB. One key as the bound of all tables avoids that.
- **A prefetch for each step of a Query too.** Its steps then entered the item cache until their key list was full, and the shard's thread read the rest. A page read up to twice as much.
- **Steps without the limit of four.** All segments can be on one leader, and their finished steps alone exceeded the block cache.

Many concurrent Queries of 1 MB on one shard can still evict each other's blocks, as they could in 7d50ad21.

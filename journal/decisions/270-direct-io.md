# Direct I/O for data far larger than memory, and no disk read on the core thread

## Problem

With data at four times the memory, 1,000 item writes/s a core missed the latency limits. The measurement limited the page cache by evicting
whole files in turn, which is neither the kernel's policy nor a hard limit. No memory cgroup was used: the machine's hierarchy is not ours to change.

## Decision

`--direct-io` reads and writes table files with `O_DIRECT`, so `--memory` is a real limit and all of it can cache items. The page cache holds blocks
of all three replicas and of every compaction, while the item cache holds only what this node leads. The switch is off by default, because a
node whose data fits the machine's memory should read it from there. A scan reads its first block, and then up to its end at once.

## Measured

Three nodes on six cores, 38,500 players (5,573 MiB of items on each node) and 15,000 item writes/s, in steps of 60 s after a warm-up. The memory is
1,280 MiB: all of it `--memory`, or 1,024 and 256 of page cache. The old binary is that of commit 02cdc8d, with thin LTO. The new one has no LTO, and includes entries 271 and 272.
Runs are in their order. The machine was shared, at a load average of 15-70.

| Run | p99 ms: get, write, transaction, Query | Cores: all, API threads, prefetch, compaction | Prefetches/s | Their MB/s | Peak RSS MiB |
| --- | --- | --- | --- | --- | --- |
| New, direct | 4.3, 7.8, 8.4, 12.5: **in limit** | 4.9, 1.1, 1.0, 0.37 | 10,400 | 147 | 1,139 |
| Old, page cache | 16, 23, 34, 66 | 5.2, 1.1, 1.7, 0.53 | 17,400 | 397 | about 730 |
| New, direct | 22, 31, 36, 37 | 5.5, 1.4, 1.5, 0.48 | 10,200 | 143 | 1,101 |
| Its second step | 29, 38, 41, 45 | 5.6, 1.5, 1.5, 0.51 | 9,900 | 138 | 1,101 |
| Its third step, at 18,000/s | Over 1,000; 52,523 calls failed | 5.7, 1.5, 1.7, 0.46 | 11,700 | 167 | 1,101 |
| New, page cache | Over 1,000; 13,237/s served, 207,242 calls failed | 5.4, 1.3, 1.4, 0.71 | 10,600 | 204 | 875 |
| New, direct | About 1,000; 3,986 calls failed | 5.6, 1.5, 1.6, 0.51 | | | 1,168 |

So one of three runs with direct I/O was in limit. In the five rows that follow the old binary's, the cores were saturated: the same requests cost the API threads up to 40% more than in the first run. A
busy host is the likely cause, and that was not proven. There is little headroom either way. The new code with a limited page cache therefore has no valid comparison with the old.

A miss costs about 95 us of CPU in a prefetch thread. In one profile, the read and its sleep were 37% of that and waiting for the next job 12%. The rest is
mostly a flat profile of cache misses in RocksDB, which passes the filters of some twenty files. This is the largest cost that remains.

## Reads on the core thread

The worst seconds were those in which the core threads read from the disk, at up to 69 MB/s. All known causes belong to migrations.

| Cause | Change | Core threads' reads after it, mean MB/s |
| --- | --- | --- |
| A survey's windows still counted as prefetched when a migration came, and a window ended before its last step | A window shrinks behind its scan, and reads one step more | 8.5; the 2.6 before it had half as many uncached scans |
| The export of retry records scanned the group's whole log | It is prefetched like the items | 0.7 |
| A range that returns made the destination read the records that it still has | The destination prefetches them and answers `Busy` | 0.4 |

The first change was made by reasoning and has no measured gain. A leader that takes office still reads its index of retry records on the core thread.

## What failed

- Waking the prefetch thread that ran last, instead of the one that waited longest: 20.5 against 20.1 us a job, and 89 against 86 in a run where it also had fewer arenas.
- Repeating a prefetch for as long as checkpoints overtake it. A review showed that none would finish once the queue is longer than the time between checkpoints. It is repeated once.
- io_uring was not built. It needs the offsets, so RocksDB would have to run twice for each miss.

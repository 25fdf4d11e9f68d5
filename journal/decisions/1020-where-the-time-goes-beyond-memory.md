# Where the time goes beyond memory

## Method

Three nodes with `--memory 1GB --direct-io` and 10 GiB of `purlane --variant new-keys` had six cores and one virtual disk of an idle AMD EPYC VM. A plain release build of 7cf37bb3 recorded the end and the duration of
every request, turn of a shard, disk operation, checkpoint and merge, on one clock. Each column is one run on its own VM, a minute after the fill. Thread times are from `schedstat`.

## The limit

| Resource | Least cost, or highest rate | Used at 4,000 item writes/s for each core |
| --- | --- | --- |
| CPU for a request | 43 us: the 34 of [entry 060](060-roofline.md), 6 for 0.46 cold reads, and 3 for merges. That allows 11,200 item writes/s for each core. | 110 us, and 91 at the peak of 5,000 |
| Reads of 8 KiB (`fio`) | 139,000/s | 23,000/s |
| Writes of 256 KiB (`fio`) | 2,550 MB/s | 340 MB/s |
| Latency of a write | About 0.5 ms: a read of 0.10, a synced write of 0.24, and six loopback hops | A median of 6.8 ms |

So the CPU is the limit, and the peak is 2.1 times its roofline. The disk has ample throughput, and matters through its stalls.

## The table

| | 3,100 for each core, 55% of the peak; 60 s | 4,000, 80% of the peak; 50 s |
| --- | --- | --- |
| Item write: p50; p90; p99, ms | 2.9; 4.4; 7.7 | 6.8; 33; 110 |
| **Mean duration of a stage during a typical write; during one of the slowest 1%, ms** | | |
| A turn of a shard, of which a write needs about seven | 0.19; 0.23 | 0.39; 2.8 |
| A cold read, until its request resumes | 0.41; 1.2 | 0.94; 11 |
| A batch of the log, until the shard knows of its sync | 0.62; 1.3 | 1.2; 12 |
| Of that: the write; the sync | 0.20; 0.48 and 0.23; 0.49 | 0.38; 5.8 and 0.41; 3.5 |
| **Share of a core: computing; waiting for a CPU; asleep, %** | | |
| The shard's thread, which has one core to itself | 96; 1; 3 | 95; 2; 3 |
| The other HTTP thread, which shares the second core with all below | 54; 23; 23 | 67; 22; 11 |
| The log's thread. It is in a write or a sync for 61% and 56% of the time. | 17; 7; 76 | 11; 7; 82 |
| Merges; checkpoints; cold Queries: computing | 5; 2; 2 | 7; 3; 2 |
| The same: waiting for a CPU | 16; 7; 5 | 23; 10; 7 |
| Idle time of the six cores | 10 | 6 |
| **What overlaps a typical write; one of the slowest 1%** | | |
| Running merges of slices, on the three nodes together | 1.0; 2.2 | 1.9; 1.9 |
| Running checkpoints | 1.6; 2.0 | 2.0; 2.5 |
| Share with a sync of over 2 ms | 1%; 35% | 19%; 100% |
| Share with a turn of over 2 ms | 0%; 28% | 3%; 100% |
| Share with the truncation of a file | 10%; 39% | 26%; 13% |

The slow-request log of the first run puts 11.4 of a slow write's 12.8 ms at its leader, 1.5 at its gateway, and none in locks or retries.

## Why the slowest writes are slow

- **At 55% of the peak** they fall into the seconds in which merges of slices run on all three nodes. Suspending all merges lowered the p99 from 7.5 to 6.0 ms.
- **At 80%** three episodes of 0.4 to 0.6 s had 91% of them. In two, the disk answered no node for 30 to 60 ms, several times in a row. The nodes then need four times as long to work off the queue, since a fifth of their capacity is spare.
  In the third, the turns of one node took 9 ms without any stall of the disk. Even the calm seconds had a p99 of 10 to 24 ms, which is queueing for the CPU.

A shard looks busy at any rate, because it spends spare time on smaller turns: 5,500 a second in the first run, 2,600 in the second, and 1,300 at the peak.

## Wrong guess

That truncations, whose discards stop this disk for a millisecond, cause the tail. A write of 10 ms overlaps one by chance almost as often as the slow ones did, and a run without any had the same p99.

# Why a store beyond memory stalled

## Problem

At four times the memory, two runs of three stalled for seconds ([entry 270](270-direct-io.md)). The guesses were a busy host, and compaction that falls behind.

## Measurement

Commit 35bb2e5 has the wait metrics, and still the leveled store. Three nodes with two cores, two shards, 640 MB and 6.2 GiB of data each were offered `new-keys` at 18,000 item writes/s,
for 60 s on an idle machine. They served 9,756, 11,068 and 11,359. The disk was nearly full in the last two runs. The table compares each run's mean with its four slowest seconds.

| Sum of the nodes | Means of the three runs | The twelve slowest seconds |
| --- | --- | --- |
| A node is degraded | 2-5 times on one node | In all |
| The most groups that one node leads, of 7 | | 7 in eight, 5-6 in four |
| Reads that wait for the disk | 330-350 | 80-440 |
| The shards' own disk reads, MiB/s | 86-110 | 41-166 in ten |
| Writes held back for compaction, ms/s | 78, 0, 171 | 200-933 in three, else 0 |
| For a checkpoint or the log | 0-1 | 66 in one, else 0 |
| Wait for a CPU, ms/s | 815-921 | 370-1,080 |
| CPU steal, ms/s | 10-21 | 0-40 |

So the host was not the cause here, and compaction was a minor one. It did read 300-340 MiB/s on 0.7 cores. A run of commit 088723a, with the new layout, showed the same chain second by second:

1. A shard blocks on the disk, for a migration's or snapshot's read-ahead, or for a prefetched value that was evicted before its request ran. Prefetch threads also take its CPU.
2. Its timers are late, so its peers find it slow, and it hands off its groups.
3. Their new leaders have cold caches, and so more reads. They saturate, and are degraded in turn.

Commit 9f9835b had no detection of slow nodes, and has no wait metrics. Its stalls can have had only the first step and compaction, and were not reproduced.

## Changes

| Step | Change | Result |
| --- | --- | --- |
| 1 | [Entries 423](423-disk-budget.md) and [424](424-cold-reads-at-ten-times.md) | The shards read 0-1 MiB/s at a steady load, and 13 MiB in the first second after a failover. |
| 2 | A node with 1.1 times the median prefetch rate is not degraded | **Failed.** Evenly loaded nodes were still degraded, eight times in an hour. |
| 2 | Above 1,000 prefetches a second, the margin for slowness is 250 ms | See [entry 427](427-an-hour-beyond-memory.md). Such a cluster no longer avoids a moderately slow node. |

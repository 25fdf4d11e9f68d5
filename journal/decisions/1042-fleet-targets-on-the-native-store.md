# The targets for splits, outages and copies on the native store

Most of these had not run since the native store replaced RocksDB. [performance.md](../../docs/reference/performance.md#splits-routes-and-hot-items) has the figures, and this entry has the settings and the runs that showed nothing.
No run lost an item or answered wrongly.

The machine was a 32-core Xeon VM with a load average of 55-120 from other programs, and all runs had six of its cores. The builds were plain release builds of 7cf37bb3, and of that commit with
[bug 497](../bugs/7497-repair-yields-for-ever.md), [entry 1040](1040-restoring-huge-pages.md) and the small chunks of [entry 1041](1041-bulk-work-measured.md).

## Runs

The scenarios of outages are scripts outside this repository. Most ran with half of their data, for lack of disk space.

| Scenario | Settings | Result |
| --- | --- | --- |
| Slow, stale and reused DNS answers (bugs 404-406) | Unchanged | All three hold. |
| A reboot of 60 s | 12 nodes, 0.9 GB | No snapshot |
| A zone is silent for 120 s | 12 nodes, 0.9 GB, 4,000 requests/s | One snapshot of 54 MB, and full replication after 17 s. The median second's p99 was 12 ms before, 31 during the outage and 28 after it. The bytes of entries were not recorded. |
| A zone is silent for 30 minutes | 6 nodes with `--memory 256MB --direct-io`, 758 MB, 150 requests/s | 198 MB from spill files and a snapshot of 0.25 MB. The 220 MB that it missed are an estimate, at 1.7 KB a write. Another cluster ran on the same cores during the return. |
| A zone of 210 nodes goes silent | Unchanged, on five cores | **The script fails.** The median request took 508 ms before the fault, so the run says nothing about the fault. 1,315 requests were dropped. |
| The same with 60 nodes | 750 requests/s | It holds. |
| Three quarters of a zone die | Unchanged | It holds. The timeout for a zone had not passed, so no copy was admitted or refused. |
| Growth from 12 to 24 nodes, and a drain | 0.9 GB, 6,000 requests/s | It holds. The drain's worst second had a p99 of 377 ms. |
| Scans and loads beside the game | Unchanged, with the clients on the nodes' cores | **The script fails.** The game alone had 11.3 ms, over the script's limit of 10. The Scans gave 13.1-17.9, and the loads 12.8 and 10.8. |
| A backup on 48 nodes | 0.6 GB | The script holds, but the cluster was saturated with and without the backup, so that says nothing. |
| A backup on 12 nodes | 0.3 GB, 2,400 requests/s | UpdateItem's p99 without and with it was 9.4 and 14.6 ms, beside a slow node 13.7 and 13.1, and with rare stalls 25.7 and 20.1. The base scan had 17.5. |

Consecutive intervals differed by more than the 10% that a backup may cost. Two clusters of three nodes therefore ran at once on the same four cores, at 2,000 requests/s each, and only one had a backup.
UpdateItem's p99 was 10.3, 9.6, 9.8 and 16.0 ms without it, and 11.6, 11.1, 10.1 and 17.5 with it. This understates the cost, because the backup's CPU time delays both.

The hot item's 18,800-22,500 commits/s are below the 29,000 of an idle machine with twice the cores. In two alternating pairs, 7d50ad21 made 12,900 and 15,600, against 22,100 and 22,500, so that is no regression.

## What a migration costs

[Entry 920](920-snapshots-as-files.md) blamed cold reads, and a cold migration was thought to cost ten times the CPU of a cached one. That guess was wrong.

| Leaves | CPU-seconds for a GB, on three nodes |
| --- | --- |
| 40 MB, in memory | 29 |
| 40 MB, from the disk | 36, 38 |
| 5 MB, from the disk, under a profiler | 74 |

In that profile, the threads that read ahead had 7% of the nodes' samples, and the shards 73%. The shards' largest part, after copies of memory, was the decoding of retry records.
Each migration reads all those of its group, and a fill leaves one for each item, so small leaves cost more for each byte. Commit 990603fc has since let migrations share that pass, which these figures do not include.
What remains is that a migration logs, checkpoints and merges each item on three replicas, while a snapshot moves files.

## What stands in the way of faster copies

A copy took 3.2, 4.5 and 5.8 CPU-seconds a GB, and 6.0 under a profiler. The profile is flat: 22% of the nodes' samples are copies of memory, 7% the peers' encryption, and no other function has over 3%.
A chunk passes the message encoder, the connection's buffers and the decoder on both shards. Reaching 3 reliably needs a connection of its own for files, which changes the wire format.

The repair of 12 GB in 244 s ([entry 950](950-density-on-the-native-store.md)) was not repeated. After the timeout of 30 s it made 56 MB/s, which is between one shard's least and highest rates of 48 and 64 MB/s.
That fits one receiver, and two of its zone's three machines were degraded. Two minutes would need 133 MB/s from one, or all three. The limit was left, because the budget does not see a saturated disk.

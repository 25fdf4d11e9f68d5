# Why the survivors of a refill dropped requests

## Problem

At 12,600 item writes/s with data at ten times the memory, two nodes could not serve the load while they refilled the third ([entry 427](427-an-hour-beyond-memory.md)). The guess was the CPU that snapshots and cold reads take.
With [cheaper reads](620-own-table-reader.md) they still dropped requests, with a third of their CPU idle. A profile of context switches showed the shard's thread asleep in reads of the disk.

## Causes and changes

| Cause | Evidence | Change |
| --- | --- | --- |
| Raft entries for the lost node shrank the item cache to 45 MiB, and its probation queue to 3. An item left it between its prepare and its commit. | The shards read 7 MiB/s themselves, in `try_commit`. Each wait made the next commit later still. | The queue keeps 16 MiB, or a quarter of the cache. |
| The balancer moved leaves off the survivors. The keys that changed during a slow copy had left memory by its end. | 290-380 reads/s on one shard | They are prefetched. |
| Windows of several migrations exceeded their memory, and a scan went on without its copy. The export of retry records also read past its window. | 26 MiB/s on one shard | A window has at most 2 MiB and a step, and is read again once its copy is gone. |
| Sender and receiver each paused in five ticks of six while their disk was busy. | The rate fell from 25 to 1-9 MB/s for each sender once the receiver served clients. | A snapshot ignores the disk budget, and yields above 96 pending reads instead of 32. |
| Two snapshots shared each sender's rate. | The receiver led its first group after 74 s. | One at a time for each receiver |
| Slice merges kept their rate. | 50-120 MiB/s of reads | They slow to an eighth while reads queue, until they are behind. The store then grows to about 1.7 times its data. |
| Near its limit, a node faulted in free memory and returned it, in turns. | That thread took 0.07-0.11 cores in three nodes. | It stops faulting in. Fewer scan threads and glibc arenas pay for 24 MiB more cache. |

Each row below is one run of a plain release build with a replaced disk. The machine's other load varied, and the changes within a row were not measured apart.

| Build, cumulative | Seconds of load after the replacement | Dropped | p99 of the median second, ms |
| --- | --- | --- | --- |
| The own reader | 120 | 213,446 | 410 |
| The probation queue, the slice merges, one snapshot at a time, 42 MiB more cache | 170 | 2,272, during migrations | 119 |
| Migrations, windows, the receiver's pause, no more faulting in | 200 | 0 | 102 |

With 42 MiB more cache, resident memory peaked at 668 and 644 MiB of 640, so 24 stayed. The limit of 96 reads and the fewer threads first ran in [the hour](623-second-hour-beyond-memory.md).

## Copying files instead of items

Not built. A table file holds several groups, and a third of its bytes are overwritten values, so the sender must merge its runs in any case. The receiver could ingest a snapshot below level 0, which saves it one read and one
write of each byte. That is about 5% of this shared disk, and nothing for the survivors where each node has its own.

## Resuming after the receiver's restart

[Entry 425](425-large-nodes.md) had left this out. Each checkpoint now records the progress of its staged copies, and the receiver tells the sender from which index it would need the log. All members keep those entries, which took
5-20 MiB of a survivor's cache here. The copy still starts again if the receiver stays down for longer than the log's memory lasts. Only a directed test and the simulator cover it.

## Repairs beside moves

On 100 small machines, one group stayed under-replicated for 13 minutes beside 20 optional moves, and arriving snapshots filled some disks to the last megabyte. A move now waits for a repair on the same sender or
receiver, and a full receiver accepts no further chunk. Directed tests cover the sender's order and the full disk. Neither change has run on those machines, or in the hour.

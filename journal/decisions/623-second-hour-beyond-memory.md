# The second hour with data at ten times the memory

## The run

The setup is that of [entry 427](427-an-hour-beyond-memory.md), with an optimized build of commit 0afb0ee, a processor of family 26, and 6,365 MiB of items that earlier runs had aged. Builds and simulations loaded the other cores.
It was the only attempt. **None of 95.3 million requests failed or was dropped**, and every item and all currency verified. The generator retried 533 tries whose connection had closed. No node was degraded.

| Minutes | Event | Write p99 of five minutes, ms | Largest node: resident MiB; store and log over data |
| --- | --- | --- | --- |
| 0-10 | | 13.7, 9.9 | 586-601; 1.41-1.50 |
| 10-20 | A rolling restart at minute 11, ready after 1.0-1.1 s. At minute 14 a node is killed and started empty, and replicated after 176 s. | 42, 33 | 601-613; 1.48-1.50 |
| 20-60 | | 7.8, 12.2, 11.2, 14.7, 14.7, 12.3, 15.0, 9.8 | 594-599; 1.41-1.43 |

The worst second had a p99 of 98 ms in the restart, and 492 ms in the refill. Spare files take about another 0.2 of the data, and briefly 1.0 after the refill.

## Where the tail comes from

The last 40 minutes, in quarters by each second's p99:

| Quarter | First | Second | Third | Fourth |
| --- | --- | --- | --- | --- |
| Median p99, ms | 4.9 | 6.4 | 8.2 | 12.8 |
| CPU steal on the whole machine, ms/s | 43 | 145 | 321 | 718 |
| A write and sync of the log, ms | 0.39 | 0.51 | 0.60 | 0.77 |
| Compaction's writes, MB/s | 111 | 120 | 118 | 108 |
| Checkpoints/s | 1.4 | 1.3 | 1.4 | 1.3 |

So at this rate the tail follows the host, which also serves the virtual disk, and not the nodes' background work.

## Fifteen minutes at the target rate

The same build then served 18,000 item writes/s for 15 minutes, with no failed request, and verified. **It was not in limit**: p99 was 18 ms for GetItem, 29 for writes, 31 for transactions and 48 for a Query.
The quarters of its seconds had a p99 of 9, 12, 15 and 24 ms, at 210, 394, 563 and 846 ms/s of steal. The worst second had 754 ms, of unknown cause. No run had a machine without steal.

| Resource | Used | Roofline or limit |
| --- | --- | --- |
| Cores | 5.1 of 6: shards 2.0, HTTP 1.35, cold reads 0.74, compaction and checkpoints 0.67, log 0.34 | Cold reads at 20 us instead of 33 would save 0.25. |
| The one disk of all three nodes | 18,400 small reads/s, another 470 MiB/s, and 1,900-3,500 syncs/s | By [entry 422](422-tiered-slices.md), the first two take about 90% of its time. |

A request thus queues for two nearly saturated resources, and any steal lengthens both queues. What remains is fewer reads: the item cache has at most 127 of the 640 MiB, and by an estimate from the key distribution
twice that would save a fifth of them. The second copy of the indexes, connections' buffers and free parts of the allocators' pages hold that much. [Entry 620](620-own-table-reader.md) lists what was tried.

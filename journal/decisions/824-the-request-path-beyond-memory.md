# What remains in the request path beyond memory

## Problem

The target is 4,200 item writes/s for each core at ten times the memory, with a write p99 of 10 ms. That is 52,500 requests/s on six cores. The planned steps were a flat state machine
for HTTP, followers that append instead of sorting, a larger item cache, and larger batches ([entry 822](822-an-interval-between-wake-ups.md)).

## Where the rate stands

These are single runs of 12-48 s on an idle machine, with `--memory 1GB --direct-io` and 3 GB, so only three times the memory. Both builds are plain release builds with RocksDB and one generator.
The later one has the changes of entries 821 and 823, and the switches of entry 822 in random states.

| Load, item writes/s | 7d50ad21: CPU us, of that in the background; write p99 ms | The later build |
| --- | --- | --- |
| Closed loop, after the fill | 96, 10; it served 27,900 | 91, 11; it served 30,200 |
| 9,000, after that | 243, 34; 11.1 | |
| 16,000, after that | | 152, 17; 14.6 |
| 12,600, after a restart | 185, 7; 4.2 | |
| 18,000, after a restart | 137, 3; 5.4 | |
| 24,000 | | 111, 10; 15.3 |

So the p99 follows the background work, and not the rate: 7d50ad21 was in limit at 18,000 while nothing was compacted, and over it at 9,000 while it worked off a backlog.
A short run after a restart overstates the rate in limit, and one right after a fill understates it. `rate_in_limit.py` therefore waits for the fill's compactions, and then loads the nodes for over a minute before the run that counts.
At 24,000, the nodes use 5.6 of their six cores.

No regression since 7d50ad21 was found before these changes. In five alternating closed loops in memory, on a busy machine, a request took 80, 74, 74, 86 and 74 us then, and 80, 77, 76, 76 and 89 now.
A request logs and sends the same bytes, to within 2%. A difference of 3% would not show in that noise.

## Profile

`perf` with DWARF call graphs, at 9,000 item writes/s and eight times the memory, before entry 821. These are shares of all samples.

| Work | Share, % |
| --- | --- |
| The shard's thread | 46 |
| Of that: system calls; reading and writing frames, with their TLS and system calls; copies | 6.5; 10.6; 5.4 |
| Of that: the token's record; applying entries on all replicas; routing | 4.4; 3.5; 2.2 |
| The other HTTP thread | 20 |
| Of that: system calls; signatures; decoding JSON | 7.5; 1.9; 1.9 |

No caller of `memmove` on a request thread has more than 0.4%.

## Not built

| Option | Reason |
| --- | --- |
| A flat state machine for each connection | The functions of the connection's futures have about 2% of the samples themselves. It would replace the code that dates requests, on which the fences of tokens depend. |
| Followers append entries, and sort at the checkpoint | The ordered map has 1.6% on all replicas together, and a checkpoint would have to sort instead. |
| One log sync for all shards of a process; one connection for each pair of processes | A node with two cores has one shard, so neither can change this figure. They were not measured on larger nodes. |

## A larger item cache

With `--memory 1GB`, the cache had 313 MiB, and the node peaked at 922 MiB. An eighth of the budget each is set aside for HTTP buffers and for requests in flight, and `purlane` uses little of either.
Giving half of both to the storage raised the cache to 357 MiB, and lowered the prefetches of a request from 0.26 to 0.25. The node then reached 976 MiB, where it starts to return memory and gives up huge pages,
and a burst of large requests would have had no room. It was not kept.

With 512MB, the cache had 80 MiB, and the node reached that threshold anyway. The two settings suggest that a node takes about 230 MiB, plus four thirds of what it counts for the cache, the engine and the write buffers.
That third is the next thing to find. mimalloc held 390 of 490 MiB, and glibc 55.

## TLS

Two clusters ran at the same time on the same three cores, with 96 clients each and the data in memory. Over TLS they served 93, 92 and 95% of the requests of plain HTTP, at 6-7% more CPU for each.
Two pairs of runs one after the other, with 768 new connections, had 25% and 14% more, on a machine whose noise was as large. The rate in limit was not measured over TLS.

## Consistent reads against PostgreSQL

Three alternating runs of 3 s for each client count gave 43, 53 and 81 thousand reads/s within the p99 limit, against 174, 122 and 97 for PostgreSQL. A read took 47-64 us of CPU, against 34-58.
The machine was overloaded by other work, and the nodes got only 2.5-4.4 of their six cores, so these runs neither confirm nor replace the earlier ratios. They show that the ratio can be below 1 on a busy machine.
A run on an idle one is still needed, and it should include 7d50ad21.

## The rate in limit at ten times the memory

`rate_in_limit.py` ran alternately on 7d50ad21 and dee96d31, with 512 MiB of memory and 5,120 MiB of data, on a 32-core AMD EPYC virtual machine. Rates are item writes/s for each server core.

| Commit | Rate in limit | Closed-loop peak |
| --- | --- | --- |
| 7d50ad21 | 1,290; no rate in limit; 830 | 4,304; 3,377; 3,325 |
| dee96d31 | 2,301; 1,738; a timeout after 480 s, of unknown cause | 4,182; 3,480; unknown |

The target of 4,200 is missed. The peak did not change, and the runs vary too much to establish a factor of two in the rate in limit.

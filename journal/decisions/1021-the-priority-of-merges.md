# The priority of merges

## The problem

A node with two cores gives one to its shard. Two merges and a checkpoint share the other with an HTTP thread and the log. At nice 5 each, they can take half of it together. At 75% of the peak, the four largest episodes of slow writes
lasted 90 to 240 ms and had 39% of the slowest 1%, and none began with a slow disk operation or a long turn. The slowest writes took 20 ms for their clients, while writes inside the nodes took 8 ms at the same time.
That points to the HTTP thread, which waited for its CPU for a quarter of the time ([entry 1020](1020-where-the-time-goes-beyond-memory.md)).

## Measurements

Three nodes had six cores and one disk of an idle AMD EPYC VM, with data of ten times the memory. One plain release build switched between the settings in random order, every 1 or 1.5 s, 12 to 26 times each.
A cell has the geometric mean of those windows' write p99 in ms, and then the MB/s that the disk wrote. Settings without an effect differ by about a tenth. A setting that writes less has deferred work, which flatters it.

| Setting | 1GB, 55% of the peak | 1GB, 80% | 640MB, 75% |
| --- | --- | --- | --- |
| As before | 7.0; 293 | 15.4; 343 | 11.5; 340 |
| No merges, as a bound | 5.8; 156 | | |
| The same by mistake, as a control: merges already inherited the nice value that this set | 7.3; 306 | | |
| Both under `SCHED_BATCH` at nice 5, with slices of 100 ms; of 0.3 ms | | 15.1; 348 | 11.0; 344 |
| **Both under `SCHED_BATCH` at nice 10, with slices of 0.3 ms** | | **12.4; 330** | **9.6; 314** |
| Both under `SCHED_IDLE` | 5.4; 249 | 10.8; 281 | |
| Both on either core | 7.5; 289 | | |
| Both pause while the shard's turns are 1.3 times their mean | | | 11.7; 317 |
| The log's thread under `SCHED_FIFO` | 7.4; 291 | | |
| A short slice for the HTTP thread | 6.7; 288 | | |
| At least 1 ms between two batches of the log | 6.8; 279 | 16.3; 350 | |
| Writes of 64 KiB; reads too | 6.9; 274 | 22.9; 293 | |
| Writes of 1 MiB and reads of 512 KiB | | | 11.3; 353 |
| Checkpoints and reclamation at 0.75 of the log's rate | | 16.5; 347 | |
| Truncations in steps of 512 KiB | | 15.4; 363 | |
| No truncations | | 18.3; 370 | |
| Fewer connections on the shard's thread; more, against 12.7 in the same run | | | 18.2 and 15.7 |

## Decision

Checkpoints and merges run under `SCHED_BATCH` at nice 10, but only where every CPU of the node has a request thread. That lowered the p99 by 19% and 17% in two runs, while the disk wrote 4% and 8% less.
There was no third run. A node with one core keeps the earlier priorities, since it shares that core with other programs, and its fills need a large share for merges.

`SCHED_IDLE` gains more only by falling behind: it wrote a quarter less than the merges needed. A truncation under it once took 130 ms, and a process without privileges cannot leave that class when its merges lag.

## What remains

Four of the fourteen largest episodes at 75% began with a truncation of 17 to 21 ms, during which the disk answered no node for about 10 ms. They had an eighth of the slowest writes.
Avoiding truncations showed no gain in the one run that tried it, on a VM whose disk also stalled without them.

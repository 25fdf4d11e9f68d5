# The fixed cost of a turn

## Problem

The p99 leaves its limit long before the peak, and a request costs more below the peak ([entry 1020](1020-where-the-time-goes-beyond-memory.md)). The method and the hardware are those of [entry 1110](1110-the-order-of-a-turn.md).
This machine's speed changed by a fifth within minutes, so only the figures of one table compare.

## The cost

Limiting the inputs of a turn varies the number of turns in one run. The shards' CPU for a request was then 48 us, plus 92 us for each turn:

| Turns for a request | 0.21 | 0.26 | 0.41 | 0.42 |
| --- | --- | --- | --- | --- |
| CPU of the shards for a request, us | 67.5 | 72.2 | 85.1 | 87.2 |

A shard that is never idle therefore has turns of 92 us / (1 - u), where u is the share of its time that the 48 us take. At the rate in limit, u is about two thirds.
The difference between the profiles of 80 and 640 clients divides that cost roughly as follows. The host slowed the first profile, which inflates the last row.

| Part | Share, % |
| --- | --- |
| Writing and reading about two frames, with TLS | 23 |
| Raft's entries and messages, and applying them in smaller batches | 20 |
| `io_submit`, half of it the device's doorbell | 10 |
| Waking the log thread; the API thread | 5; 4 |
| Polling and sleeping | 4 |
| The same work as in a large turn, but slower, probably from colder caches | 34 |

## Options that did not pay

Each row is one run of a closed loop of 128 to 256 clients. The standard error of a rate is 0.5 to 3%.

| Option | Rate, % | Write p50; p99, % |
| --- | --- | --- |
| No `fdatasync` at all, as a bound on any cheaper sync | +0.8 | -7; -4 |
| The log's write and flush as one `io_submit` with `RWF_DSYNC` | +1.5 | +26; +15 |
| At least 1.5 ms between two syncs | 0 | +6; +5 |
| The log thread on the shard's CPU | -1.6 | +3; -1 |
| A busy group proposes at most every 0.6; 1.2 ms | 0; +2.3 | +1, 0; +4, 0 |
| The shard polls for 300 us before it sleeps | +1.2 | 0; 0 |
| The API thread yields instead of sleeping | -1.5 | +1; +6 |
| A time slice of 300 us for the API thread | -0.4 | +3; +2 |
| More; fewer connections on the shard's thread | +1.5; -0.6 | 0, 0; +1, +4 |
| Merges and checkpoints yield after each 16 KiB; run at nice 19 | +1.2; +1.0 | -2, 0; -1, -2 |
| They run under `SCHED_IDLE` | +4.9 | -5; -10 |

- The single `io_submit` halved the log thread's CPU, but a sync took 0.93 ms instead of 0.65. A kernel thread issues its flush, probably on the CPU of the disk's interrupt, which compilers kept busy. An idle machine can differ ([entry 600](600-the-tail-near-the-peak.md)).
- The last two rows wrote 9 to 20% less meanwhile, so they postponed work.

## One option that paid, and was not finished

A prototype applied committed entries after the socket writes, and only in every first, fourth or twelfth turn. That gained 1.1, 2.1 and 2.1% of the rate (errors 0.6 to 0.8), and lowered the write p50 and p99 by 2 to 3%.
Elections, changes of members, snapshots and checkpoints all depend on the applied index, and the prototype was tested with none of them, so it is not in the tree.

## What stands in the way

- **The disk decides the tail at a moderate rate.** At 2,600 item writes/s for each core, each of the 312 writes over 8 ms overlapped a write or flush of the log of over 1.5 ms, and three quarters also a cold read of over 2 ms. Such stalls usually hit all three nodes at once.
- **Near the limit, one saturated shard does.** At 3,700, half of the largest episodes were series of turns of 2 to 4 ms on one node, which computed throughout. Whether its virtual CPU was slower or its load higher was not determined.
- No part of a turn's fixed cost is large, and a tenth of it is worth about 3% of the rate. A tenth of the cost of a request is worth 7% or more.

## Wrong guess

That the log's hand-offs and its two operations were a large part of the gap. Removing the sync altogether gained less than 1% of the rate.

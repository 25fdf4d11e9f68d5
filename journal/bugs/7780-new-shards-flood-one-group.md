# Bug 780: the new shards of a busy stream flood one group

**Found by** the run of [entry 1152](../decisions/1152-the-recommended-cluster-again.md) with a keys-only index and a stream of both images, which served 102,000 of 250,000 item writes/s on 24 machines.
That figure has two causes. This bug is the one that makes the cluster worse with time. [Entry 1180](../decisions/1180-what-a-stream-of-both-images-costs.md) has the other, which is the number of bytes.

## Symptom

Each of the two tables had a stream of 32 shards. These are the machines' counters, in seconds from the start of the load, which paused from 35 to 60.

| Seconds | Item writes/s | MB/s that the median server received | The two highest |
| --- | --- | --- | --- |
| 6-20 | 107,000-145,000 | 111-138 | 163-223 and 138-188 |
| 24-35 | 77,000-103,000 | 116-139 | 309-468 and 247-307 |
| 46-58, without clients | | 18-37 | 163-428 and 70-319 |
| 60-74, closed loop | 68,000 | 63-104 | 277-475 and 137-316 |

From second 22 on, the same two or three machines received the most. Of the 128 promotions of a hash key in that phase, one of them made 64, and another 42. The stream's lag rose to 54 s on every leader,
4 GB stayed in the queues, and the consumers read no record during the closed loop.

## Cause

After 20 s above 2 MB/s for each shard, each stream was resharded to 64 shards. A new generation is a new hidden table, so it starts in one group, and is spread from there by migrations.
All 96 groups began to deliver to it in the same version of the map. The one group then had the whole stream, and its migrations were slow.
Each shard was also promoted to a leaf of its own, and the spread skips such leaves, so they were left to the balancer. The placement of the shards was not recorded: this is inferred from the counters and the code.

A backfill already waited for the spread of its index ([bug 581](7581-index-stays-in-one-group.md)), and a stream did not. A stream that is enabled on a busy table takes the same path, and so may [bug 511](7511-fill-with-a-stream-stalls.md).

## Fix

While a generation is being spread, all queues together deliver at most 16 MiB to it. Further records wait in their queues until the spread has finished, or for 15 s.
The first batch after that wait is sent alone, so that its redirects update the routes before the backlog follows. No format changes.

## Test

`test_busy_stream_reaches_a_new_generation_only_after_its_spread` runs one dispatcher of 96 groups against a scripted node. Without the wait, the first group gets 1.26 GB. Without the lone batch, 23 batches follow the outdated route instead of one.
Three more tests cover a stream with little traffic, a spread that never ends, and an index. The simulator's streams are too small to reach the limit.
Six local nodes at 2,000 item writes/s were resharded once with the fix. No request failed, the consumers' p99 lag was 0.7 s, and the verification passed. That load is too small to flood a group.
With the 16 MiB set to zero, so that every delivery waits, that run lagged by 1.3 s once and also passed, as did 60 seeds of the simulator.

## Cost, and what remains

A busy stream lags by the duration of the spread. If that exceeds 15 s, the one group gets the whole stream, at the rate that it grants ([bug 660](7660-backfill-floods-one-node.md)).

## Wrong guesses

The queues did not throttle the writers: no request was refused for a feed's backlog. Messages did not grow: a server sent 53,500 a second, against 66,900 without feeds. Pings took 5 ms against 3, and the median client was 39% busy.

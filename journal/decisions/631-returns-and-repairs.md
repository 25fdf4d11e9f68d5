# The latency of a node's return and of a repair

## Problem

Six nodes on one machine had a p99 of 5 ms, but 24-37 ms in the second of a node's return and during a repair. A temporary patch logged each turn over 4 ms,
and every node's metrics were sampled each second. The runs are `failover.py --rate 7000` on eight-core VMs, with one core for each node.

| Cause | Evidence | Change |
| --- | --- | --- |
| The ports listened before the first turn, which applies the recovered log | That turn took 26 and 110 ms | A shard reports its start after that turn |
| Each of five leaders sent 1 MB of old entries at once in each tick | The receiver, which is also a gateway, got 8 s of writes in 0.3 s, in turns of 5-13 ms | 2 MB/s for each sender above twice the write rate, not 10, and in ten steps for each tick |
| Snapshots grew until their chunks queued for 5 ms, and a request passes several such queues | Senders reached 35-63 MB/s, and had turns of 4-12 ms | Chunks of 32 KB, each followed by a pause of three round trips. A copy never takes over 20 s because of that. |

Cold caches were a wrong guess: a returned leader read RocksDB 500 times a second, and had no long turn. A leader transfer took 3-5 ms.

## Result

| p99 of the worst second, ms | Before, two machines | After, a third machine |
| --- | --- | --- |
| The second of a return | 17, 10; 20, 20 | 6, 10; 13 while the whole machine had 10-13 |
| The repair | 22; 31 | 9 |

The first two changes were not measured apart. After ten minutes of load on a fourth machine, no second of a stop, a crash, a return or the repair was out of limit.

A small repair takes longer now. Six four-core machines copied the replicas of a destroyed one in 31 s, where [entry 402](402-failover.md) took 12. Each second had a p99 of 16-23 ms, as before the fault.

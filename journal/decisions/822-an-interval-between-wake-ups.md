# No interval between the wake-ups of a request thread

## Problem

Below its peak a node spends the spare CPU on small batches. At 16,000 item writes/s, half of the peak, a request took 158 us against 93, and the request threads left little for compaction.
[Entry 130](130-adaptive-batching.md) rejected a fixed wait, because it tripled the median of a light load, and found no gain in a wait by the number of requests in flight.

## Method

Three nodes on six cores of an otherwise idle machine, with `--memory 1GB --direct-io` and 3 GB of `purlane --variant new-keys`. One release build drew each setting at random every second, for 48 s
at each rate and 18-21 s in a closed loop. Latencies are the geometric means of the seconds' p50 and p99, over all requests. The switches were not kept.

## Options

A thread that runs out of work sleeps until an interval has passed since it woke. Nothing can wake it meanwhile, so senders also save their system call.
The interval is a share of the mean duration of the shard's requests in the last 100 ms, and zero with fewer than 8 in progress. Here it was at most 500 us.

| Load | Store | **No interval:** CPU us; p50, p99 ms | An eighth | A quarter |
| --- | --- | --- | --- | --- |
| 16,000 item writes/s | RocksDB | 158; 1.9, 6.0 | 154; 2.0, 6.0 | 142; 2.5, 6.7 |
| | Native | 166; 2.1, 5.8 | 160; 2.1, 6.1 | 149; 2.7, 6.8 |
| 24,000 | RocksDB | 112; 3.1, 11.8 | 111; 3.5, 12.3 | 109; 3.8, 12.1 |
| | RocksDB, a larger cache | 114; 4.2, 18.9 | 112; 4.0, 14.8 | 110; 4.2, 20.4 |
| | Native | 115; 3.4, 12.0 | 113; 3.6, 12.3 | 111; 3.9, 11.4 |
| Closed loop, thousand requests/s | RocksDB | 61.6, 73.3 | 63.3, 75.7 | 63.6, 75.1 |
| | Native, with stalled writes | 42.5 | 40.5 | 36.6 |

With the data in memory, on a busy machine, an eighth changed closed loops of 4, 32 and 96 clients from 2.7, 14.7 and 22.3 thousand requests/s to 2.8, 14.5 and 21.8.

## Decision

Not kept. An eighth saves 1-4% of the CPU and raises the peak by 3%, but costs a few dozen clients 2%. A quarter saves 10% at half of the peak, for a third more median latency.
Neither lowers the p99, which decides the rate in limit. Commit 2dfd1a18 has the mechanism, with an eighth and at most 400 us.

## Other settings

These were drawn in the same runs, and none was kept. Each changed the CPU by at most 3%, and the p99 by up to a fifth in directions that differed between the runs.

- At least 1 ms between two syncs of the log.
- A short time slice for the prefetch threads, with their lower priority or without it.
- A second batch of point reads in flight from 3 keys on, instead of 16.

## Wrong guess

That the saved CPU would raise the rate in limit. Where the p99 reaches 10 ms, the threads are nearly saturated and rarely sleep. Fixed sleeps of 300-600 us saved only 3% there too, on a busy machine.

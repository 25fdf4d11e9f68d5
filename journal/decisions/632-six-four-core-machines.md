# Why six four-core machines are not in limit

## Problem

At 12,000 item writes/s, p99 was 28 ms for GetItem and 34 for PutItem, and at 1,400 it was hardly lower. A program that sends the same messages without a database had 7 ms.

## The network

A bare TCP echo ran between neighbouring machines, 55 times a second, beside the cluster. A PutItem takes three such round trips, and the limit is 10 ms plus three, about 18 ms.

| Load | One echo: median; the slowest of a typical second, ms | GetItem p50 / p99 | PutItem p50 / p99 |
| --- | --- | --- | --- |
| 18 requests/s for 4 s | 2.5; 6.7 | 9.6 / 24 | 12 / 42 |
| 1,000 item writes/s | 2.4; 6.6 | 7.0 / 18 | 9.9 / 22 |
| 12,000 | 3.1; 9.3 | 11 / 29 | 15 / 36 |
| 12,000, through gateway-only nodes | 2.8; 7.6 | 7.5 / 19 | 10 / 23 |

So these machines are at the limit without load. Under load, one round trip between two busy servers had a median of 4-6 ms and reached 11-18 ms in each second.
Each server then sent 12,000-19,000 packets a second. Its network tunnel took 1.1 cores and the node 1.0, and the shards waited for a CPU almost as long as they ran.
The program without a database has no hop from a client, no disk and no third replica.

## What did not help

Settings alternated in one running cluster at 12,000 item writes/s, twice for 5 s each. The default's own runs differ as much as the settings do.

| Setting | PutItem p99, ms | Packets for each request |
| --- | --- | --- |
| Default | 44, 50 | 3.6, 3.2 |
| A time slice of 200 us for shards and API threads | 55, 60 | 3.4, 3.3 |
| No pinning, as in the further rows | 44, 65 | 3.2, 2.8 |
| `SCHED_BATCH` | 43, 45 | 3.3, 3.1 |
| Frames wait for 1 ms | 51, 46 | 2.9, 3.0 |
| 3 ms between a group's entries | 56, 46 | 2.9, 3.1 |
| 0.3 ms between turns | 50, 38 | 2.6, 2.8 |
| No reads through followers | 56, 43 | 2.9, 3.1 |
| Another cluster with CUBIC in place of BBR | 47, 39 | 3.3, 3.6 |
| Another cluster with one shard for each node | 42, 32 | 2.6, 2.7 |

Frames are not held in a cluster of six, and a server sent under 12 delayed acknowledgments a second. The first cluster on fresh machines had 61 ms and the fourth 35, but
touching all memory first did not reproduce that gain.

The part that is ours is the second shard, which sends 1.7 times the frames. One connection for each pair of processes would remove that, and still miss the limit. It was not built.

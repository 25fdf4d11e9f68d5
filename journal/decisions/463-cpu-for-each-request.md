# The CPU for each request, after shards

## Problem

Nothing had been timed since shards, the new flow control, the retry index on disk and TLS between nodes were added. Plain release builds, one run each, in thousands/s:

| Commit | `purlane` item writes | Reads | Puts | 4-item transactions | Hot item |
| --- | --- | --- | --- | --- | --- |
| 9f9835b, plaintext between nodes | 49.7 | 231 | 69 | 23.1 | 39 |
| 088723a | 41.9 | 214 | 61 | 15.3 | 32 |

## Method

Three nodes ran on six cores of a new, otherwise idle 32-core VM (AMD EPYC, family 25). The same build differed by up to a third between two such VMs, and
checkpoints and compactions moved the rate by 10% within a run. Alternating nine variants every 0.4 s still showed "gains" of 10% that were not real.

So one build read its switches from shared memory, and all were drawn at random every 45-65 ms under one closed loop. A gain is a coefficient of the
regression of the rate on the switches, after subtracting a moving average. Its standard error is 0.6-1.5 points. The switches were not kept.

## Profile and roofline

These are shares of `perf` samples of `make optimized`, with data on tmpfs, on a busy machine. A real disk's sync takes 115-150 us of CPU in these VMs, which
raises the log's share of `purlane` to 9%. A compaction that ran during the reads is left out.

| % of the samples | Read | Put | Transaction | `purlane` |
| --- | --- | --- | --- | --- |
| Kernel: client sockets, with the client's half of loopback TCP | 34 | 16 | 7 | 26 |
| Kernel: peer sockets | 10 | 12 | 8 | 6 |
| Waking and sleeping | 14 | 14 | 9 | 7 |
| HTTP, signature, JSON | 22 | 12 | 12 | 17 |
| TLS and decoding of frames | 6 | 6 | 8 | 7 |
| Router, leader and Raft | 11 | 10 | 28 | 20 |
| Applying on three replicas | 0 | 6 | 11 | 7 |
| Log, checkpoints and compaction | 0 | 22 | 15 | 8 |
| **Roofline, us** | 17 | 43 | 152 | 36 |

The rooflines are those of [entry 060](060-roofline.md), plus 0.5 us of encryption for each KB between nodes. A server that only exchanges 700 for 2,700 bytes takes 7-8 us.
The largest function of ours is the insertion into the write buffer, with 6-8% of a shard's thread.

## Kept

| Change | Gain by itself |
| --- | --- |
| A waiting prepare of a transaction without a token resolves its call once. Each further try had read its own record, with a seek in RocksDB | Transactions +18%, in alternating windows |
| The balancer keeps the shard's thread 4-8 points busier than the other | Up to +13% for `purlane`; see below |
| A thread encodes all responses of a batch, and then sends them | `purlane` +4.2, +1.1, +2.4, +2.3%; reads +2.7, +1.3%; puts -1.2% |
| Under a light load, the log thread runs on its shard's CPU | One client's puts +5%, transactions +9%, with 3% and 15% less CPU |
| No frame checksum under TLS | Reads +1.6, +1.4%; puts +0.7%; `purlane` -0.3, +0.4% |

The balancer had assumed that utilization shows spare capacity. A shard's thread spends spare time on shorter turns, so it is 90% busy at any serious load.
Those turns cause more syncs, on the other thread's CPU. With the connections placed by a switch, 256 clients of `purlane` reached:

| Connections on the shard's thread | 0 | 15% | 30% | 45% | 60% |
| --- | --- | --- | --- | --- | --- |
| Thousand requests/s | 61.0 | 68.8 | 69.6 | 62.9 | 59.8 |
| Utilization of that thread, and of the other | 90, 98 | 99, 93 | 100, 81 | 100, 69 | 100, 56 |

The old rule moved nothing in the first column. Reads were fastest at 100, 98.

## Not kept

| Option | `purlane`, % | Reads, % | Puts, % |
| --- | --- | --- | --- |
| A read buffer under TLS, which otherwise reads 4 KiB at a time (commit 8ddd7ed) | +1.1, -0.8 | 0, -0.5 | -0.4 |
| The log thread always on its shard's CPU, each at its best balance | +1.4 | | -2 |
| The log thread on either CPU, likewise | -0.9 | | -3 |
| A higher priority for the log thread | -2.1, -4.7 | | +0.3 |
| Checkpoints and compaction on either CPU | -0.8 | | |
| At least 1 ms between syncs | -0.4 | | -24 at 1.5 ms |
| At least 200 us between turns | -2.1 | -3.7, -9.7 | |
| Two uncommitted entries for a group, not eight | -0.3 | | -2.0 |
| 256 KB withheld from the second follower, not 64 | -0.5 | | -2.4 |
| All receives before any parsing | -1.4, -1.4 | -2.6, -2.1 | -0.1 |
| 32 requests in a hand-off, not 4 | -1.2, -1.8 | -0.6, -0.4 | 0 |
| Reno in place of BBR | -0.8 | -0.7, -0.2 | +0.3 |
| The response buffer that was freed last | -1.0 | -0.7, -0.5 | |
| Frames that never grow | +0.3 | +0.5, -1.4 | +0.9 |
| Preloading whole items, not 256 bytes | 0 | +1.0, +0.5 | |
| `RangeMap` compares words | -0.7 | -0.7, -1.2 | |

- **io_uring.** The bare server of entry 132 took 6.5, 8.0 and 8.0 us with it, and 7.1, 8.2 and 8.3 with epoll. That is about 1% of a read, so it was not built into the node.
- **Deltas in the log** were not built. Plain updates are an estimated eighth of the bytes between nodes, and each follower would read the old item from its store (entry 210).
- Peers now prefer AES-128 to AES-256. That was not timed: all encryption has 2% of the samples.

## Result

`make optimized`, alternating, each with its best client count in limit, in thousands/s. Windows of 3 s vary much, because a checkpoint or a compaction falls into some.

| Commit | Reads | Puts | 4-item transactions | Hot item |
| --- | --- | --- | --- | --- |
| 9f9835b, plaintext between nodes | 313, 254, 278 | 110, 99, 108 | 27.0, 22.8, 24.0 | 49, 37, 49 |
| 4de2443, TLS between nodes | 298, 230, 229 | 105, 96, 56 | 18.2, 20.1, 21.7 | None in limit, 51, 28 |
| Its CPU us; over the roofline | 19-26; 1.1-1.5x | 52-91; 1.2-2.1x | 253-286; 1.7-1.9x | 99-140 |

**So each core serves no more than before, and transactions less.** The peak of `purlane` is 1-8% lower (entry 461). TLS and the call record of each transaction without a token are new work, but
the loss on the hot item is not explained. Its slow runs left one or two of the six cores idle. Each began right after another workload. In one longer run on another machine, the rate was 27-36
for the first four seconds, while leaves split and migrated, and 34-52 afterwards.

- **`purlane` is in limit at 4,500 item writes/s for each core**, against a target of 7,500. A saturated request takes 47-58 us, which is 1.3-1.6 times the roofline. The target needs 80% of the closed-loop
  peak, and the p99 holds at about 50%. The one run at 5,000 failed, with three times as much compaction as the others. With `new-keys`, the p99 did not grow in 13.5 minutes; one second had 115 ms.
- **Transactions** saturate the shards' threads while the other threads are half idle. Moving TLS and the peer sockets there could gain an estimated fifth. Entries 131 and 222 gained nothing by it for `purlane`, and it was not built again.
- **One client's put** takes about ten wake-ups of an idle virtual CPU (entry 221) and one sync. Only polling shortened those much.

## Wrong guesses

- That the retry index cost a tenth of the CPU. Its lookups have under 1% of the samples of `purlane`. Only the repeated read above mattered.
- That the log thread's CPU mattered under a heavy load. Moving it gained 13%, but only because it corrected the balancer.
- That fewer system calls would help. The time is in TCP and in waking a virtual CPU, not in entering the kernel.

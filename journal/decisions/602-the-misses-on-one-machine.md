# The misses on one machine

These are `make optimized` builds of 98fbd42 and 9f9835b, alternating with PostgreSQL 18.6 on one idle 32-core VM (AMD EPYC, family 25). [performance.md](../../docs/reference/performance.md) has the runs.

## The earlier ratios were too high

[Entry 463](463-cpu-for-each-request.md) took the best of a few windows of 2-3 s, which favours a window without a checkpoint or a compaction. Now one sweep of 2 s windows chose each client count, and three new clusters
ran it for up to 10 s. Puts fell from 4.1-9.2 to 3.2-4.1 times PostgreSQL's, and transactions from 2.5-3.9 to 1.5-2.1. **That is the method and the machine, not the code:** the same binary of 9f9835b
fell from 99-110 to 55-69 thousand puts/s, and from 23-27 to 13-15 thousand transactions/s. PostgreSQL was faster than before.

A cell has the clients, the thousands/s and the p99 in ms. Bold marks the chosen count.

| Operation | CoppiceDB | PostgreSQL | Best in limit, ratio |
| --- | --- | --- | --- |
| Read | 64: 52, 6.5; 128: 224, 1.1; 256: 255, 1.9; 512: 284, 3.1; **1,024: 285, 6.3**; 2,048: 226, 17 | 24: 62, 1.0; 32: 60, 1.5; 48: 67, 2.0; 64: 67, 2.9; 96: 72, 4.5; **192: 82, 8.2** | 3.5 |
| Put | 96: 41, 5.2; **192: 57, 7.6**; 288: 70, 8.8; 416: 73, 20; 640: 83, 26 | 16: 10.0, 2.2; 32: 13.8, 4.2; **48: 15.8, 6.6**; 80: 19.2, 18; 128: 17.9, 26 | 4.4 |
| Transaction | **48: 12.4, 10**; 96: 13.0, 29; 144: 16.0, 23; 208: 17.7, 34; 320: 16.1, 87 | 8: 5.0, 3.0; 16: 7.2, 10; **32: 7.9, 24**; 56: 6.7, 90; 96: 6.2, 307 | 2.0 |
| Hot item | 96: 28, 6.4; **192: 42, 8.8**; 320: 39, 17; 512: 37, 51; 896: 52, 32 | 1: 0.95, 1.4; 2: 1.02, 3.0; **4: 1.08, 8.9**; 8: 0.93, 35; 16: 0.90, 85 | 39 |

CoppiceDB's count had to be within 80% of the limit, so its puts and transactions ran below their best points, and with a transaction p99 of only 6-8 ms. PostgreSQL's reads were
fastest at the largest count, so its best point in limit may be slightly higher. Its windows are too short for a checkpoint of its own.

## Each miss

The rooflines are the CPU estimates of entry 463. *Needed* is the CPU with which six full cores would reach the target.

| Measure | CPU us | Roofline | Needed | Cores in use |
| --- | --- | --- | --- | --- |
| Request of `purlane`, 10,000 players, at the peak | About 52 | 36 | 39, if 61% of the peak is in limit | 6 |
| Put | 73-99 | 43 | 61 | 5.0 |
| 4-item transaction | 296-347 | 152 | 145 | 4.4-4.9 |
| Read | 25-30 | 17 | 27-44 | 5.9 |
| Hot item | 109-131 | | 121-136 | 5.1 |

- **`purlane`** peaks at 54,400 item writes/s, so its target is 83% of the peak. Steps of 8 s at 34,500-48,000, right after the fill, had a write p99 of 16-22 ms; no rate above 33,000 ran for 60 s.
  [Entry 600](600-the-tail-near-the-peak.md) has the attempts. This is the profile of saturated `new-keys` during a compaction, on tmpfs of a busy machine:

  | Part | % of the samples |
  | --- | --- |
  | Client sockets; of that, waking the load generator's idle CPUs | 24; 6 |
  | HTTP, signature, JSON | 20 |
  | Router, leader and Raft | 18 |
  | Applying on three replicas | 7 |
  | Peer sockets, TLS and decoding | 8 |
  | Compaction; checkpoints; the log with its wake-ups | 9; 2; 4 |
  | Polling, idle and the rest | 8 |

  The peak with 4,000 players is 6-11% below that of 9f9835b, which had no TLS between nodes.
- **Puts, transactions and the hot item** leave a core idle at these client counts, and more clients break the latency limit. A put writes an estimated 12 KB to the one disk, so six times PostgreSQL's rate would be
  1.2 GB/s, and such a disk wrote 0.9 in [entry 063](063-background-writes.md). The target for transactions is beyond their roofline. [Entry 610](610-cpu-of-a-transaction.md) has their profile and attempts, and entry 600 the attempt to use the idle CPU.
- **Reads** have half of their samples in the kernel, and 26% in sending the response. The driver took eight of its ten cores. Bare acknowledgments on peer sockets have 3%; see [entry 432](432-bare-acknowledgments.md). Nothing new was tried.
- **One client**: [entry 601](601-writes-in-two-hops.md) has the roofline and the attempts.
- **Six cores for each node** are 95-97% busy, so no thread or lock is the limit. A request costs 63-68 us in place of 44, and 2.4 times would need 55. It causes 0.27 frames in place of 0.07, and no more syncs.
  Those frames explain an estimated 3 us. The API threads, whose work for a request is the same, took half as much again. So most of the loss is probably in the machine's shared caches and hyperthreads, as the separate clusters of
  [entry 461](461-shards.md) suggested. In single runs on another VM, three shards made 197-233 thousand requests/s, two shards with three threads each 183, one led group for each shard 227, and data on tmpfs 177.

## Against the release

9f9835b ran without polling in the closed loops against PostgreSQL, and had TLS between nodes only in the first row. Its second run had 1.9% of steal. Operations are in thousands/s.

| Measure | 98fbd42 | 9f9835b |
| --- | --- | --- |
| `purlane`, item writes/s for each core, data at 0.35x the memory | 5,500, with a write p99 of 7.1, 5.2, 8.0 ms | 13.6, 8.2 ms |
| Closed-loop peak with six cores for each node; with two, in thousand item writes/s | 2.1, 2.0, 2.0x: 130, 124, 123; 63, 62, 61 | 91; 68, 70, 65 |
| Conditional put | 64, 68, 50 | 68, 55, 69 |
| 4-item transaction | 15.3, 16.4, 12.8 | 15.5, 13.4, 15.3 |
| Consistent read | 234, 205, 196 | 255, 150, 247 |
| Transaction on one hot item | 48, 40, 39 | 42, 37, 46 |
| One client's median put | 0.70, 0.89, 0.91 ms | 0.72, 1.48, 0.66 ms |
| One client's median transaction | 0.84, 0.99, 1.23 ms | 0.99, 2.25, 0.94 ms |

# The stages of a request, and what is left to remove

## Method

Three nodes with one thread each ran `purlane --variant new-keys` on three cores of a busy Intel VM, which has no hardware counters. A stage is its share of the `perf` samples of 8 s, times the CPU of a request.
Each column is one run of a plain release build with frame pointers. *Beyond memory* is `--memory 256MB --direct-io` with 0.7 GB, while the fill's merges and migrations still ran.
The floor is that of [entry 1020](1020-where-the-time-goes-beyond-memory.md) for cold reads, and otherwise an estimate from benchmarks of each primitive on an AMD VM. That entry has the latencies and the waits.

| CPU of all nodes for a request, us | In memory: peak | 65% of it | Beyond memory: peak | 65% of it | Floor |
| --- | --- | --- | --- | --- | --- |
| Client sockets, and the receives from peers | 9.1 | 10.4 | 14.3 | 14.2 | 10.5 |
| HTTP, futures and hand-off | 11.1 | 14.0 | 19.1 | 19.9 | 2 |
| Signature | 2.7 | 3.0 | 3.5 | 4.1 | 1 |
| JSON and expressions | 5.3 | 6.2 | 7.5 | 8.4 | 3 |
| Router and dispatch | 7.0 | 10.7 | 9.7 | 17.5 | 1 |
| Leader, with its cache and records | 7.8 | 9.6 | 12.1 | 15.6 | 2.5 |
| Frames: encoding and TLS | 7.6 | 10.4 | 10.9 | 16.7 | 2 |
| Frames: sends | 2.8 | 4.8 | 3.7 | 8.3 | 1.5 |
| Raft | 2.5 | 4.3 | 4.1 | 8.1 | 0.5 |
| Log and sync | 3.9 | 7.5 | 5.0 | 12.4 | 1.5 |
| Applying on three replicas | 4.1 | 5.2 | 5.7 | 7.7 | 1 |
| Checkpoints and merges | 1.6 | 2.8 | 10.6 | 9.3 | 2 |
| Cold reads | | | 15.9 | 20.8 | 6 |
| Wake-ups and other work | 2.7 | 4.5 | 4.2 | 8.0 | 0.5 |
| **Total** | **68** | **93** | **126** | **171** | **29; 35** |
| Of that, copies | 6.8 | 8.2 | 13.6 | 14.6 | |
| Frames; syncs for a request | 0.19; 0.05 | 0.36; 0.11 | 0.17; 0.05 | 0.73; 0.20 | |

Metrics and the records of slow requests have 0.3-0.4% of the samples in each column, against a limit of 2%.

With the optimized build and direct I/O, a request made 3.7 system calls and 0.5 context switches at the peak, and 6.7 and 1.1 at 65% of it. Two of those calls are the client's. Nearly all of the rise is frames, their polls and syncs.
[Entry 822](822-an-interval-between-wake-ups.md) removed part of it by waiting, and the p99 did not fall.

## Changes

Two clusters ran at once on the same three cores, each with a closed loop in memory. A ratio compares the CPU for a request of their shards' threads in a window of 4 s. Each change had five windows in each order of the clusters.

| Change | Ratios | Kept |
| --- | --- | --- |
| **`panic = "abort"` in release builds.** The panic hook already ended the process, so no code ever unwound. The program is 18% smaller. | 0.970-0.974, and 0.951-0.978 | Yes |
| A read buffer under the peers' TLS, which reads 4 KiB at a time. [Entry 463](463-cpu-for-each-request.md) had the same result. | 0.974-1.003, and 0.948-1.021 | No |

Both comparisons used plain release builds. The gain was not measured in a profile-guided build, which already moves unused code aside and may gain less.

## What stands in the way

A request takes 2.3 times its floor in memory, and no part of that excess is large.

- In the optimized build, only `memmove` has over 2.6% of the samples. No caller of it has 0.5%, and a third of its time is in large copies.
- HTTP is furthest from its floor. Its largest parts are the parsing of heads with 1.1% and the clock with 0.9%. No instruction of the whole program has over 0.5%.
- Every stage slows down together, also those whose work is the same: the signature takes half as long again in the last column as in the first. That points to the processor's caches, which this VM cannot count.

Not built, for an estimated gain of at most 0.5% each: parsing `Authorization` once for a write, fewer clock reads, and pages that share the cached items. A TLS record layer of our own could save about 2.5%, which does not justify such code.

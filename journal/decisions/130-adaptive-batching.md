# Waiting between turns

## Problem

Waking and sleeping had 18% of the samples of `purlane` (entry 060). At a tenth of the target load a request caused three turns,
2.4 frames and nearly four context switches. The guess was that fewer, fuller turns would free a large share of the CPU, since the
latency limit leaves milliseconds to spend.

## Method

The machine also ran compilers and other clusters, and the same run varied by a factor of two within minutes. Entries 130-133
therefore compare in two ways. A setting changes every 1-3 s inside one run, and a figure is the median of 4-22 such windows. Two
builds run at the same time on the same cores, where equal work differed by about 1%. Data was on tmpfs unless stated, requests were
signed, and CPU is that of the request, log and prefetch threads for one request. Figures of different tables do not compare.

`nice` did not protect the cores: with scheduler autogroups it ranks only the processes of one session. The first runs were discarded for that.

## Options

In commit b59e0bb, a thread sleeps until a minimum interval after its last turn, so no sender has to wake it. The adaptive interval is
10 us for each request in flight, up to 300 us, so an idle node and a single client never wait. Three nodes with two threads on six cores:

| Interval | 3,000 item writes/s: turns a request | CPU us | p50, p99 ms | 24,000, near saturation: turns | CPU us | p50, p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| **None** | 2.88 | 376 | 0.8, 2.6 | 0.10 | 92 | 7.7, 22 |
| Adaptive | 2.95 | 369 | 0.8, 2.6 | 0.09 | 95 | 6.7, 16 |
| 200 us | 1.76 | 375 | 1.3, 3.6 | 0.10 | 96 | 6.9, 17 |
| 500 us | 0.85 | 277 | 2.4, 5.1 | 0.07 | 94 | 7.4, 18 |
| 500 us, core thread only | 0.84 | 284 | 2.1, 4.9 | 0.06 | 95 | 9.2, 29 |

Three nodes with one thread and one core each, at 12,000 item writes/s, which was 65-80% of their closed-loop peak:

| Interval | Turns a request | Frames | CPU us | p50, p99 ms | An earlier run: CPU us | p50, p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| **None** | 1.02 | 1.32 | 110 | 1.1, 5.9 | 102 | 2.9, 17 |
| Adaptive | 0.73 | 1.06 | 106 | 1.4, 8.7 | 108 | 1.9, 11 |
| 300 us | 0.26 | 0.51 | 93 | 2.4, 11 | 103 | 2.8, 12 |
| 600 us | 0.15 | 0.30 | 88 | 3.6, 13 | 95 | 4.4, 17 |

In the first four columns, idle-class spinners kept other processes off the cores.

## Decision

No waiting. Near saturation, batches are already full, because inputs accumulate during a turn: no interval saved CPU there, and the
order of the p99 changed between runs. Below that, waiting saves up to a quarter of CPU that nothing else wanted, and triples the median. A timer
sleep itself cost 28 us of CPU on this VM. The 18% was never headroom: it shrinks as the load grows.

## Other settings

Commit ce6145c has these. Three nodes with two threads on six cores, at 18,000-20,000 item writes/s:

| Setting | CPU us, before and after | p50 ms | p99 ms | Outcome |
| --- | --- | --- | --- | --- |
| The core thread polls for 300 us before it sleeps | 116, 131 | 7.2, 5.4 | 24, 25 | Removed |
| At least 1 ms between log syncs, on the disk | 118, 117 | 6.0, 4.2 | 22, 16 | Removed: syncs were that rare already, so these differences show the noise |
| At least 2 ms | 118, 114 | 6.0, 4.9 | 22, 20 | Removed: 3% is too little for a wait on every write |
| An API thread passes on every 4 requests, not 32 | 109, 111 | 6.1, 5.8 | 24, 22 | Not changed |
| It passes on each request at once | 109, 113 | 6.1, 4.2 | 24, 21 | Not changed; see below |

Passing on each request lowered the closed-loop peak by 3%, and plain reads on one node from 59, 54, 38, 54 to 45, 36, 47, 52 thousand a
second. It deserves a run on an idle machine, and so does the interval between syncs, since a faster machine syncs more often.

## Kept

The disk workers waited on a channel that spins and calls `sched_yield` before it blocks. With a mutex and a condition variable, the log
thread's CPU for a request fell from 29.4 to 23.2 us at 3,000 item writes/s (1.6% of the total), and did not change near saturation.

# Keeping work off the CPU of a shard

## Problem

A node with two cores reserves one for its shard ([entry 112](112-cpu-affinity.md)), but its prefetch threads could use both. Most turns of over 1.5 ms had spent about 0.7 ms without the CPU,
while a thread read a cold Query. The shard waited for its CPU for 2 to 5% of the time, and every request in flight waited with it.

## Options

The method is that of [entry 1110](1110-the-order-of-a-turn.md), with 128 to 176 clients. Each figure is one run, and its standard error is 1 to 2% for a rate and 2 to 5% for a p99.

| Option for the threads that read ranges | Rate, % | Write p99, % | Query p99, ms |
| --- | --- | --- | --- |
| As before | | | 16 to 17 |
| **They stay off the shard's CPU** | +1.2, +6.6, +3.5, +4.2, +1.7 | +2, -15, -10, -4, -2 | 17 |
| That, under `SCHED_BATCH` at nice 10 | +2.6, +3.5 | -12, +2 | 20 |
| Both CPUs, under `SCHED_BATCH` at nice 10 | +0.5, +1.2 | -2, +1 | 29 |
| Both CPUs, under `SCHED_IDLE` | +9.1, +0.6 | -32, -15 | Not measured |

Under `SCHED_IDLE` about three threads of each node waited for a CPU at any time, so the gain is probably that of postponed Queries.

## Decision

Those threads use the reserved CPUs only while their shard's load is light. The threads of point reads keep both CPUs: without direct I/O they do all cold reads, and entry 112 saw them starve the merges on one.

## Cost

A workload of only cold ranges could miss the second CPU. One verification of the whole table took 79 s with the change and 66 s without, in a single pair. When one verification switched between both
25 times, the nodes read 749 and 754 MB/s (errors 45).

## Moving the shard's system calls to the other CPU

The submission and collection of cold point reads take a sixth of a busy shard's time, and the other CPU is idle for a fifth of its own. None of these was kept.

| Option | Rate, % | Write p99, % |
| --- | --- | --- |
| The API thread runs all those reads | +1.3; -7 after HTTP had become cheaper | +7; +20 |
| It runs only a turn's batch of at least 4; 8; 16 reads | -2; 0; +1 | +12; +1; -5 |
| The same with 400 clients | -5.5; -3; -0.5 | +11; +10; +5 |
| The prefetch threads run a batch of at least 8 | -4 | +12 |
| The API thread wakes the log thread, which saves the shard an interrupt | +0.9, +2.1, +0.9, +1.2, +0.4, +0.9 | -1, 0, +2, -4, -2, +2 |

The first rows took less from the shard than they added to the API thread, which then waited longer for its CPU. The last saved 1.4% of the CPU, but not the latency of writes, and made the log depend on a third thread.

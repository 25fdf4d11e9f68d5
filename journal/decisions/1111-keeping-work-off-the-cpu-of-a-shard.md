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

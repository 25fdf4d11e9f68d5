# Snapshots as repairs: built, not adopted

## Problem

An interrupted snapshot starts again, and a node that is down for longer than the logs' memory lasts is sent all its busy replicas.

## The design that was tried

A snapshot is only a log position. The receiver starts with every key [lost](410-repair-of-damaged-ranges.md), follows the log, and pulls the keys from any
member. Its acknowledgments do not count as the second copy of an entry. A leader keeps the keys of trimmed entries, so a returning replica pulls only those.

In directed tests a copy resumed after a leader change, a power loss and a long outage with under 10% extra bytes, and 300 simulator seeds passed.

## Measurement

Three nodes on six cores and one busy disk, with direct I/O, 768 MB of memory and 1.5 GiB of data each, ran `purlane` at 4,000 item writes/s. One node was down for 30 s. Each row is one run.

| Design | Replicated after | Sent | p99 before: median second | p99 meanwhile: median, worst second |
| --- | --- | --- | --- | --- |
| Streamed snapshots | 50 s | 1,874 MiB | 15 ms | 98, 688 ms |
| Pulled ranges | 85 s | 1,161 MiB | 5 ms | 180, 1,245 ms |

With streamed snapshots, an empty disk was refilled in 24 s, at a p99 of 492 ms in the median second. Both designs are far out of limit during a repair.

The likely cause of the longer time, which was not profiled: the changed keys overflowed into prefixes, and three quarters of the store were copied in small cold ranges. A version that
then copies the whole column in order was written but not measured, so streamed snapshots stay.

## Left

The code was not kept. Streamed snapshots [now resume](425-large-nodes.md), and their [cost to clients](423-disk-budget.md) had another cause.

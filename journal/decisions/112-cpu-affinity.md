# A CPU for the core thread alone

## Problem

Without disk stalls, 30,000 item writes/s left one of six cores idle, yet the median write took 5-7 ms. `schedstat` showed each core
thread in a run queue for 16-33% of the time. A write passes through core threads five times, and the log threads, which are meant to
preempt, wake 3,000 times a second.

## Options

The threads of one running cluster were pinned in turn, for 4 s each and three rounds, at 22,000 item writes/s. Other work on the machine
grew during the run, so compare within a column.

| Placement | Core thread runs, waits (%) | Median of all requests, ms: round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- | --- |
| Free on six CPUs | 60-73, 16-33 | 4.0 | 6.7 | 12.8 |
| Two CPUs for each node | 68-77, 9-14 | 3.7 | 2.2 | 6.7 |
| One CPU for each request thread, other threads free | 65-74, 14-26 | 3.3 | 7.9 | 14.8 |
| **The core thread alone on one CPU, all others on the second** | 77-84, 0 | 1.9 | 6.7 | 11.8 |

That does not separate the second row from the last by latency; the last was chosen for its waiting time. Built that way and run alternately with the
commit before, twice for 8 s, PutItem had a median of 15.0 and 17.8 ms before and 6.0 and 3.1 after, and a p99 of 40 and 51 before and 19 and 12 after.

On an idle VM, with all other changes up to commit 298d39d (entries 120-131), the writes' p99 at 30,000 item writes/s fell from 19, 15, 13 ms
to 5.9, 8.8, 6.7, and at 35,000 from 165, 38, 51 to 8.4, 12, 8.6.

## Cost

Shorter turns make smaller batches: the log threads use 0.7 cores instead of 0.35. Compaction can no longer use the core thread's idle time.
A node pins nothing if it has more CPUs than request threads, or only one.

## It starved compaction when data exceeded memory

With 5 GB of data, `--memory 1GB` and 12,000 item writes/s offered, commit c058f60 served only 6,500-8,400 in three runs on the idle VM, and refused
the rest. Commit 0daaf36 served 10,300-12,000, with a p99 of 0.2-1.2 s. Prefetch threads had filled the second CPU, and compaction got 0.3 cores instead of 0.6.
Prefetch threads may now use both CPUs. Switching that on in one running cluster raised compaction from 0.33 to 0.48 cores while it had a backlog, and lowered the p99
from 5-9 to 3.5-7 ms. Freeing compaction too gave it 0.58 cores at no better latency, and would let it delay the core thread with all data in memory.

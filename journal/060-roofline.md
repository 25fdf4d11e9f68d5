# Rooflines, and where the CPU goes

The VM has no hardware counters. Measured costs are shares of `perf` samples times the CPU for each operation, from one
saturated run each at commit 1c42f27 on a busy machine. Rooflines are estimates for full batches on this VM, from 9 us for a
loopback receive and send (entry 040), 1 us for each KB that crosses a socket, is hashed or is parsed, and 2 us for each stored
2 KB on each replica. Two thirds of the requests are forwarded to a leader.

| Least | Read | Put | 4-item transaction | Query of 75 items |
| --- | --- | --- | --- | --- |
| System calls; measured | 2; 2.6 | 2; 3.1 | 2; 15 | 2; not measured |
| Peer messages, before batching | 1.3 | 5.3 | About 55 | 1.3 |
| Syncs in sequence; measured for each operation | 0; 0 | 1; 0.06 | 1; 0.3 | 0 |
| Copies of an item in user space; in the code | 1; 3 | 4; 16 | 4; 16 | 1; 5 |
| KB between nodes, and to disks | 1.4, 0 | 5.5, 12 | 22, 48 | 100, 0 |

| CPU us: roofline, measured | Read | Put | Transaction | Query (roofline only) |
| --- | --- | --- | --- | --- |
| Sockets and polling | 12, 13.3 | 17, 25 | 42, 83 | 260 |
| Signature, JSON | 3, 3.7 | 6, 8 | 22, 29 | 100 |
| Routing, leader, Raft, applying | 1, 3.3 | 8, 23 | 40, 163 | 75 |
| Log and checkpoint threads | 0, 0 | 9, 15 | 36, 66 | 0 |
| Other | 0, 2.7 | 0, 9 | 0, 32 | 0 |
| Total | 16, 23 | 40, 80 | 140, 373 | 435 |

A read is at 1.4 times its roofline and a put at 2.0. A transaction is at 2.7: it has about 23 effects on each replica and three
phases in up to five groups, and contention on the hottest keys keeps its batches small. Nothing was done about that, nor about
Query, which was not measured by itself.

In `purlane`, the kernel has 47% of the samples, and waking and sleeping alone about 18%. `memmove` has 5.7%, and no other
function of ours over 2.5%. io_uring was not built: it would remove neither the TCP work nor the wake-ups of clients. Work
stealing, delta logging and lazy applying on followers were not built either.

## Side by side with PostgreSQL on an idle machine

A later attempt started PostgreSQL there, with its installation readable by the `postgres` user and a world-writable data
directory. `docs/performance.md` has the ratios. It also found the rate at which `purlane` is in limit for 60 s, which the
earlier runs had only bounded from above: 9,000 item writes/s passed, and 12,000 had a write p99 of 23 ms with single writes
of over 150 ms. Median latency was still 2.2 ms there, so stalls, not CPU, are the next thing to remove.

# Which threads serve HTTP

## Problem

One core thread owns the node and its peer sockets. HTTP costs more than the core's work for a read, so `--threads 2`
needs a second thread for it. The question is whether the core thread should serve HTTP too. If it does, those requests
cross no thread and no core idles. If it does not, replication never waits behind parsing.

## Options

| Layout | Threads for `--threads 2` |
| --- | --- |
| A | The core thread serves no HTTP; one HTTP thread |
| B | The core thread takes a third of the connections |
| C | The core thread takes an equal share |
| D | The core thread serves no HTTP; two HTTP threads, so three threads on two cores |

Commit 3320b36 has all four, selected by the variables `CORE_WEIGHT` (0, 0.5, 1) and `EXTRA_THREADS` (1 for D).

In every layout, requests and responses cross threads in batches through a mutex-protected vector, and a sender wakes
the receiver only if that is waiting. After each turn the core thread yields until its runtime has polled the sockets.
Without that, a steady flow of requests would keep tokio from polling peer sockets for 61 turns. That comes from reading
tokio's scheduler, and was not measured.

## Measured

Three nodes pinned to six cores, signed requests, 2 KB items, closed loop with 256 clients, layouts alternating. **Other
builds and tests shared those cores** (load average 24-53 on 32 cores), and the nodes got between 0.6 and 4.3 of their
six cores at 256 clients. The rates therefore mostly show how much CPU was free. Every run is listed, in order.

A fresh cluster for each run of 3 s:

| Layout | Reads/s, thousands | CPU us a read | Puts/s, thousands | CPU us a put | One client's put, median ms |
| --- | --- | --- | --- | --- | --- |
| A | 35, 102, 56 | 26, 29, 40 | 14, 42, 8 | 76, 83, 101 | 0.59, 0.79, 2.20 |
| B | 37, 95, 41 | 35, 40, 34 | 12, 27, 7 | 78, 97, 89 | 0.71, 0.99, 0.85 |
| C | 34, 137, 67 | 27, 31, 38 | 14, 49, 15 | 83, 78, 98 | 0.80, 0.80, 1.35 |
| D | 58, 81, 117 | 36, 49, 37 | 17, 19, 35 | 89, 123, 98 | 0.88, 1.36, 1.12 |

Four resident clusters, alternating every 2 s (1 s for one client):

| Layout | Reads/s, thousands | CPU us a read | Puts/s, thousands | CPU us a put | One client's put, median ms |
| --- | --- | --- | --- | --- | --- |
| A | 54, 35, 40, 26 | 38, 39, 36, 34 | 13, 10, 12, 9 | 79, 93, 93, 92 | 0.53, 0.77, 0.97, 1.17 |
| B | 52, 36, 36, 27 | 41, 39, 36, 37 | 11, 10, 13, 12 | 94, 100, 114, 85 | 0.67, 0.82, 0.79, 1.24 |
| C | 30, 33, 81, 28 | 41, 40, 35, 34 | 12, 13, 15, 13 | 76, 72, 72, 74 | 0.73, 0.85, 1.05, 1.18 |
| D | 49, 38, 37, 35 | 51, 42, 41, 40 | 13, 13, 11, 11 | 76, 75, 86, 86 | 0.66, 0.85, 1.11, 1.82 |

## Decision

Layout C. The noise is too large to rank the rates, and the evidence is weak. C had the lowest CPU for a put in four of
seven rounds and tied in a fifth, and the highest rates of any run (137,000 reads/s and 49,000 puts/s, with about four
cores). It is also the simplest. B was the first guess, from the expected cost of HTTP, and showed no advantage. D used
the most CPU for a read in six of seven rounds.

The comparison should be repeated on a quiet machine, and with 4 or more threads, where the core thread saturates first
and a smaller share may be better. `Acceptor::choose_thread` is the only place to change.

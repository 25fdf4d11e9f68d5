# Work stealing, thread counts, and what leaves the core thread

Entry 046 chose the layout on weak evidence. Entry 130 gives the method and its noise.

## Work stealing against a thread for each core

Commit 971f114 runs the connections, the core loop and the peer sockets as tasks of tokio's multi-threaded runtime, with a signature
verifier and a table cache for each worker. The other build reserves a CPU for its core thread (entry 112). Runs alternated.

| | Thread for each core | Work stealing |
| --- | --- | --- |
| Two nodes with two threads, 11,000 item writes/s: p50 ms | 0.7, 0.9, 1.3 | 5.4, 4.0 |
| p99 ms | 4.6, 11, 17 | 22, 24 |
| CPU us a request | 123, 115, 103 | 78, 81 |
| One node with three threads, closed loop: thousand requests/s | 39, 44, 37 | 42, 37, 31 |

Work stealing ran a third as many turns, so it used less CPU, but it had four times the median latency and no higher peak. It was removed.

## Thread counts

Closed loops of `purlane` with 512 clients, one run each at commit d31ca9e, on cores that nothing else used. The host was busy.

| Layout | Cores | Thousand requests/s | CPU us a request | Core thread busy |
| --- | --- | --- | --- | --- |
| Three nodes, one thread | 3 | 52 | 56 | 95% |
| Three nodes, two threads | 6 | 76 | 67 | 92% |
| Six nodes, one thread | 6 | 80 | 70 | 91% |
| One node with 1, 2, 4, 8 threads | 1, 2, 4, 8 | 18, 39, 61, 59 | 56, 34, 31, 53 | 99%, 72%, 83%, 99% |

The core thread limits a node from four threads on, and further threads only add wake-ups. A repeat on shared cores gave 18, 29, 30
and 29 thousand. So the default stays at four threads at most, and a larger machine runs several nodes.

## Peer sockets on another thread

Commit 273b400 moves TLS, socket calls, checksums and the decoding of frames to a task, which `PEER_THREAD=1` runs on an API thread.

| With TLS | On the core thread | On an API thread |
| --- | --- | --- |
| Three nodes with three threads: core thread's CPU us a request | 33, 35 | 29, 27 |
| Thousand requests/s | 87, 83 | 78, 88 |
| One client's median, ms | 0.48, 0.37 | 0.86, 0.70 |
| One gateway with four threads and eight peers: thousand requests/s | 14, 27, 36 | 20, 25, 26 |

It took 12-22% off the core thread and gained nothing: each frame crosses two more threads, one of which also serves HTTP. It was removed. It was
not run between machines, where a socket write costs several times as much, and where it is most likely to pay.

Weighting the core thread as 30 or 40 points busier instead of 5, so that it serves less HTTP, changed nothing at 11,000 and 18,000 item writes/s (commit ce6145c).

## Kept

**A light load moves to the core thread.** After 2 s in which all threads together are under 75% busy, connections move there, and
their requests wake no second thread. CPU for a request fell from 422 to 359 us at 1,500 item writes/s and from 336 to 266 at 3,000,
with an equal or lower median. The p99 rose from 2.6 to 3.4 ms and from 3.7 to 6.0, since one thread then does everything. On six cores of its own, the finished
change with entry 130's queue had 265 us against 343, and a p99 of 1.6 ms against 1.9.
The first second after a step from 600 to 9,000 item writes/s had a p99 of 10, 16, 25 ms, against 12, 20, 20 without the change.

**Each API thread gets its own CPU** where none is spare. With three threads on three cores, the API threads waited in a run queue
for 18, 9, 22 us a request, and then for 4, 2, 4. The closed loop went from 37, 73, 46 to 40, 73, 48 thousand requests/s. The open loop was too noisy to rank.

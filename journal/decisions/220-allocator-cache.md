# The request path at 30,000 item writes/s, and a cache in front of the allocator

## Problem

Three nodes used 5.45 of their six cores for 62,500 requests/s, 87 us a request. The API threads had 29 us of that, against a
roofline of about 13: 9 for a loopback receive and send (entry 040), and 4 for hashing, parsing and writing about 4 KB.

| Shares of all samples of the three nodes, without LTO | API threads |
| --- | --- |
| `sendto`, with the client's TCP; of that, waking the client's CPU | 15.4%; 4.1% |
| `recvfrom`, `epoll_wait` | 2.0%, 1.3% |
| Being preempted, mostly by the log thread | 2-3% |
| Signature; of that, SHA-256, which already uses the CPU's instructions | 2.3%; 0.8% |
| JSON to stored form; stored form to JSON | 2.2%; 2.3% |
| Parsing and writing HTTP heads | 1.2% |

No function of ours stood out, but the allocator had 6.5% over all threads, mostly in the load of a free block's link. A send took
about 13 us, where the server of entry 132 needs 7-10 for a receive and a send. Both point to cache misses, not to instructions.

## Method

One build switched between the variants every 0.15-0.4 s, in random order, under one continuous load. A figure is the median of a
variant's slices, and a cell lists the runs. The switches were not kept.

At a fixed rate, CPU time is a poor measure: what a change saves goes into more and smaller turns, and shows as latency. The nodes'
own latency histogram is a poor one too, since it ends before the send, and so rewards any variant that delays sends. The second table
therefore uses a separate client.

## The cache

Each request thread keeps a stack of freed blocks for each of mimalloc's size classes. Unlike the version of entry 132, the stacks are
arrays, so they never touch a block, and other threads have none, so nothing is lost when a thread ends.

| | Without | With |
| --- | --- | --- |
| Closed loop, three one-thread nodes on a busy machine: CPU a request | 1 | 0.94, 0.96 (each ±0.02) |
| 30,000 item writes/s on an idle machine: CPU a request | 1 | 1.00, 1.00, 1.00 |
| There, mean GetItem in the node, us | 983, 1,325, 1,396 | 874, 1,187, 1,100 |
| Mean PutItem, us | 2,036, 2,696, 2,662 | 1,773, 2,813, 2,276 |

Entry 132 refused a gain of 4% because it needs an unsafe allocator. It was adopted now: it is the largest single gain left on this
path, it has one invariant, and it replaced the peer transport's own pool of buffers.

## Other variants

With the cache, on the idle machine at 33,000 item writes/s. Median latency of a separate client, us:

| Variant | GetItem | PutItem | Outcome |
| --- | --- | --- | --- |
| None | 1,573, 2,055, 1,998 | 2,611, 3,427, 3,251 | |
| **An API thread passes on every 4 requests, not 32** | 1,194, 1,767, 1,882 | 2,265, 3,484, 3,014 | Kept; CPU +0 to +2.5% |
| A thread does all its reads, then all parsing, then all sends | 1,282, 2,025, 1,828 | 2,397, 3,754, 3,109 | No CPU saved, and no better than the row above |
| A response takes the buffer that was freed last | 1,458, 1,952, 1,946 | 2,584, 3,463, 3,100 | Within the noise |
| Prefetching the items that cross threads | 1,683, 2,433, 1,870 | 2,611, 5,228, 2,962 | No gain |

- Passing on every request, as entry 130 proposed, took 1% more CPU at 30,000 item writes/s. Its mean GetItem in the node was 813, 897 and 1,007 us,
  against 704, 906 and 930 for every 4.
- Reno instead of BBR on all sockets changed the CPU by -0.3%, +0.1% and -1.3%, within the noise.
- Huge pages for the program's text: 44.6 us a request, against 44.9 and 46.0 for two controls, all three at once on a busy machine.
- The third row is the part of io_uring's batching that needs no io_uring, and `do_syscall_64` itself has 0.2% of the samples. So it was again not built.
- `panic=abort` and AVX2 for the frame checksum were not tried. The checksum has 1% of the samples of 4-item transactions.

The API threads remain at about twice their roofline, and over half of their time is in the kernel. Entry 200 covers the build.

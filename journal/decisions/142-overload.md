# Limit outstanding requests under a real overload

All runs are `scripts/measure/overload.py` with three nodes on two cores and the generator on four, on tmpfs unless stated. The
peak varied between 19,000 and 32,000 requests/s with the other work on the VM.

## Problem

The generator never offered five times the peak. It was half idle: its limit on requests in flight grows by one for each
wake-up, which was about 900 a second and thread. `--connect-at-once` lifts that. The nodes then became the limit. They refused only
6,000-13,000 requests/s, so all 16,000 connections waited about 0.5 s, and the open loop became a closed one.

The shedding of [085](085-overload.md) rarely started, because a thread's passes stayed just under its 100 ms. The limit for each
group did the work, after parsing, and refused mostly writes. That is why goodput exceeded the peak.

## Options

Each cell is one run, as answered requests and item writes relative to the peak. The first two rows assume a peak of 20,000,
which was probably a quarter too low.

| Shedding | 2x | Median | 5x | Answered or refused at 5x |
| --- | --- | --- | --- | --- |
| Before | 98%, 31%; 145%, 56% | 557, 369 ms | 134%, 76%; 147%, 84% | 1.7x, 1.9x |
| 256 outstanding operations a thread, once even the fastest answer is slow | 86%, 71% | 623 ms | 92%, 75% | 3.2x |
| The same once most answers are slow, and one request in eight admitted regardless | 55%, 55%; 68%, 69% | 336, 291 ms | 35%, 33% | 2.3x |
| 1,024 | 61%, 54% | 688 ms | | |
| 64, and no such exception | 86%, 85% | 147 ms | 19%, 19% | 3.4x |
| 32 | 67%, 67% | 195 ms | | |
| **64, with the exception** | 63%, 63%; 56%, 57% | 59, 117 ms | 70%, 72%; 36%, 38% | 4.2x, 2.6x |
| The same on the disk, at a load average of 50 | 56%, 56%; 40%, 40% | 58, 133 ms | 30%, 30%; 33%, 34% | 2.8x, 2.9x |

The fastest answer was a poor signal: refusals and local reads stay fast, so limiting began after 5 s. With 256 or more, the
backlog stayed in the sockets, where no latency inside the node sees it. The limit first started after 0.5 s. It then refused clients while the
backlog of a silent leader drained, and one write gap reached 1,998 ms; it now starts after 1.5 s.

## The target at 2x is missed

A node that answers every request has the goodput (1 - m r) / (1 - r) at m times the peak, where r is the cost of a refusal
relative to a request. 80% at 2x needs r of 0.17, and 35% at 5x needs 0.14. Measured refusals cost 13-27 us against 65-105 us. In a profile at 2x,
`sendto` had 38% of the samples, `recvfrom` 10% and `epoll_wait` 4%; building the error had 3%. On loopback, `sendto` includes the
client's receive path, which was 22%. The short queue also makes batches smaller than those of the peak.

So at 5x the refusals alone would need all of the CPU. The exception of one in eight keeps about a third for requests, and
leaves the excess in the clients.

This change answers fewer reads at 2x than its predecessor, and about as many writes, with a fifth of the latency or less. The
predecessor's goodput depended on clients that run out of connections.

## Admit every second request

This variant came too late to be measured on the disk or after a failover. With `MAX_REFUSAL_RUN_LENGTH` at 1 and `RESERVED_COUNT` at 2,048,
batches stay large and refusals get less of the CPU. The generator had three cores.

| Variant | Load | Requests | Item writes | Median | Answered or refused | Recovery |
| --- | --- | --- | --- | --- | --- | --- |
| One in eight | 2x | 68% | 67% | 62 ms | 1.9x | 1 s |
| One in two | 2x | 81%, 100% | 79%, 95% | 451, 201 ms | 1.9x, 1.9x | 2, 1 s |
| One in two | 5x | 90% | 81% | 557 ms | 2.0x | 2 s |

It meets the goodput targets, at a higher latency, and leaves everything above twice the peak waiting in the clients.

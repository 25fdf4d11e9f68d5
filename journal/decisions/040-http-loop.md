# The HTTP layer: a loop on httparse instead of hyper

## Problem

The target of 195,000 signed 2 KB reads per second on six cores leaves 31 us of CPU for a read in all layers, and a
loopback read and write alone cost about 9 us. The HTTP layer had to add as little as possible to that.

## Method

`cargo bench -p coppicedb-api`: one server thread, 64 loopback connections, signed requests with boto3's headers, and a
backend that yields once and returns a constant 2 KB item. The figure is the server thread's CPU time per request,
kernel included. AMD EPYC virtual machine with 32 cores, shared with compilers (load average 9), runs of 2 s, alternating.

Both loops call the same request handler. The hyper loop is in commit 1858a54 (`USE_HYPER=1`). It had no timeouts, no
memory limit and no `Date` header, which favours it; it allocated a response buffer per request, as hyper's body type requires.

| Loop | GetItem, us | PutItem, us |
| --- | --- | --- |
| httparse | 14.2, 17.2, 14.6 | 15.8, 19.5, 17.0 |
| hyper 1 | 19.4, 20.4, 21.4 | 21.0, 20.7, 23.8 |

One run of the other operations on the httparse loop: UpdateItem 15.5 us, a 4-action transaction 24.0 us, a Query of
75 items 112 us. At a higher machine load the same GetItem took 19 to 27 us, so only alternating runs compare.

## Decision

The httparse loop: it won every pair, by 1.2 to 6.8 us. It also gives three things that hyper does not expose: one
timer per connection that is not registered again for each request, a memory limit on the bytes that have arrived, and a
check for a closed connection just before submission. The price is about 400 lines, and no HTTP/2 or chunked
request bodies. None of the tested SDKs sends either.

## Where the time goes

`strace -c` shows one receive and one send per request, and one `epoll_wait` per 21 requests. `perf` on the server thread:

| Share | GetItem | PutItem |
| --- | --- | --- |
| Kernel, mostly loopback TCP, which also runs the receiver's side | 63% | 55% |
| SHA-256, with the SHA extensions | 3.7% | 11.5% |
| Item to or from JSON | 6.7% | 8.1% |
| Any other single function | at most 2.4% | at most 1.8% |

A request therefore costs 1.6 to 1.8 times its system calls, and the rest of the profile is flat.

Replacing the `hex` crate with `hex-simd` lowered the canonical request's share of a GetItem from 2.3-2.6% to 1.5-1.9%,
which is below the noise of the total. io_uring was not tried: system call entry (`do_syscall_64`) is 1.1% of the
profile, and the TCP work would remain.

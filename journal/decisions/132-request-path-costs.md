# System calls, Query, the allocator and the build

Entry 130 gives the method. The profile between the sockets and the node is flat, and most of what was tried gained nothing.

## Where the CPU goes

Shares of all samples of three saturated one-thread nodes under `purlane`, without LTO:

| Part | Share |
| --- | --- |
| `sendto`, which on loopback also runs the receiver's TCP; of that, waking the receiver | 20.7%; 4.7% |
| `recvfrom` | 2.9% |
| Signature; of that, SHA-256 | 3.2%; 1.4% |
| Decoding requests | 2.9% |
| Writing items as JSON | 2.7% |
| Keys and expressions of writes, whose parsed templates were already cached | 1.1% |
| The allocator, in all layers | 6.7% |

Halving the signature, JSON and expression costs together would gain 5%, so they were left alone.

## System calls

| For each request, three one-thread nodes | `sendto` | `recvfrom` | `epoll_wait` | `futex` | Context switches |
| --- | --- | --- | --- | --- | --- |
| 12,000 item writes/s | 1.2 | 1.1 | 0.15 | 0.17 | 0.21 |
| 1,500 item writes/s | 3.1 | 2.8 | 3.4 | 1.2 | 2.4 |

There are fewer receives than sends, so no second read ends in `EAGAIN`: tokio takes a short read as the end of the data.

Commit 971f114 compares epoll with io_uring (multishot receives, batched sends, registered files, deferred task work) in a server that
only exchanges 700 for 2,700 bytes. CPU us for a request, alternating:

| Connections | epoll | io_uring |
| --- | --- | --- |
| 64 | 10.0, 7.5, 6.6 | 8.3, 7.6, 9.4 |
| 4 | 12.9, 12.2, 13.9 | 14.0, 12.4, 16.0 |

An empty system call costs 0.23 us, and the rest is TCP, so io_uring was not built into the server. The machine's default congestion control is BBR.
Reno on the peer sockets changed the CPU by under 1%, and on all sockets by -4% to +2% (commit b59e0bb).

## Query of an inventory

Only Query of random players, with responses of 164 KB, on three one-thread nodes. Entry 060's roofline is 435 us.

| Build | CPU us, both builds at once | Alone |
| --- | --- | --- |
| 0daaf36 | 666, 756, 681 | 336, 402, 447 |
| 5e554bd, where the item cache answers a repeated Query | 513, 600, 547 | 589, 592, 740, in a busier minute |

System calls have 31% of that, reading the store 18%, and writing JSON 16%. All copies in user space together have 16%, and the largest two
are the first read of each item and the write of the response, which no design avoids. Query is within twice its roofline
and is about 7% of `purlane`'s CPU, so removing the other copies would gain about 0.5%. Nothing was changed for it.

## Allocator

mimalloc does not hand out the block that was freed last, so a new buffer is often cold. Commit b59e0bb has both alternatives.

| CPU against mimalloc, closed loop | Runs |
| --- | --- |
| jemalloc with huge pages | +25%, +4%, +11% |
| A stack of freed blocks for each thread in front of mimalloc, one thread a node | -8%, -6%, -3% |
| The same, two threads a node | -6%, -8%, 0%, -1% |

The stack gains about 4%. It was removed all the same: it is an unsafe allocator of our own under every byte of the database.

## Build

| CPU against thin LTO with 16 codegen units | Runs |
| --- | --- |
| Thin LTO, one unit | +3%, -2%, -3% |
| Fat LTO, 16 units | +28%, -5%, -1%, +1% |
| Fat LTO, one unit | -16%, -6%, -6%; -5%, -5%, -5%, -2%; +1%, -1%, -2% |

The two outliers are first windows, in which a checkpoint ran. Fat LTO with one unit gains about 4%. Its last step uses one
core, so a build without RocksDB took 6-8 minutes on the busy machine, against 2-3, and every `make demo` from source would pay that. Thin LTO stays.
`CARGO_PROFILE_RELEASE_LTO=fat CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1` selects the other for one build, and compiles RocksDB again.

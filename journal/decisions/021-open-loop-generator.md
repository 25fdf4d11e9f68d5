# Keep the generator's own delays out of the latencies

## Method

One generator thread against the real HTTP and SigV4 layer with an in-memory store, on three server threads over
loopback. Shared AMD EPYC virtual machine, 32 cores, load average 13 to 27, glibc malloc. CPU is the generator's user and
system time over five seconds of the run.

## A short stall became a long one

At 20,000 requests/s, a third of the thread's capacity, four of nine runs had a p99 of 170-350 ms, from one episode in the
first seconds. Stopping the generator for 30 ms reproduced it every time.

| Version | Slowest request after a 30 ms stop, three alternating runs |
| --- | --- |
| One new connection for each request that finds none idle | 376, 375, 391 ms |
| The descriptor table is grown before the run | 305, 292, 343 ms |
| Also, the limit on requests in flight grows by one per wake-up | **35, 35, 34 ms** |

My first guess was the descriptor table, whose growth blocks a multi-threaded process. That was the smaller part. The
600 requests that arrived during the stop each opened a connection, and the time that took let more arrive. Now they wait
in the backlog for a connection that exists, and that wait counts as latency.

The cost: above 5,000 stalled requests per second and thread, new requests queue behind the stalled ones until the limit
has grown.

## A paused node stopped the whole generator

On a three-node cluster at 2,000 requests/s, one node was stopped for 12 s (one run each, load average about 60). With
endpoints used strictly in turn, the paused one collected all 2,048 requests in flight long before their timeout.

| Endpoint choice | Longest write gap | Dropped requests | Tries that timed out |
| --- | --- | --- | --- |
| In turn | 6,923 ms | 11,893 | 1,724 |
| In turn, skipping one with over four more in flight than its neighbours | 699 ms | 0 | 420 |

## CPU per request

| `purlane` | Requests/s | User, µs | System, µs |
| --- | --- | --- | --- |
| Closed loop, four runs | 41,000-58,000 | 6.7-9.1 | 10.5-15.0 |
| Closed loop, writes only, three runs | 35,000-44,000 | 7.4-8.6 | 11.2-13.0 |
| Open loop, nine runs | 20,000 | 12.3-14.7 | 19.3-26.1 |
| Open loop, one run | 500 | 56 | 83 |

The aim was 15 µs, and it is missed: 17-24 µs at saturation. A profile gives 64% to the kernel, for one send and one
receive per request; on loopback the send also runs the server's TCP input and wakes its thread (24% of all samples). JSON
checking is about 7% and signing 5%. At low rates the two wake-ups per request dominate, so a generator that sends 500
requests/s beside a node takes 7% of the core. Pipelining would share system calls, but no SDK does it, and it would
flatter the server.

Arrivals use a timerfd, because tokio's timer rounds up to a millisecond, a tenth of the limit. Arrivals within 200 µs
share a wake-up. Neither choice was measured against its alternative.

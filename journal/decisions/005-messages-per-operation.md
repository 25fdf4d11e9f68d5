# Messages, not bytes or instructions, are the cost between machines

## Problem

The first run on ten one-core machines saturated them at 250 item writes/s each, a twentieth of what a core does on one
machine. The node itself used 20-28% of the core. The network tunnel, its kernel threads, soft interrupts and time taken
by the host used the rest. A node sent about 2,300 frames a second, so a frame, sent and received, cost about 300 us.

A Python loop that did nothing but one echo and one fsync, 300 times a second, took 28% of a core on the same machines.
Its round trip had a p99 of 3-5 ms on eight machines, and 20-24 ms on the two that involved a machine whose host took
half of its CPU.

## Roofline

At Purlane's peak on 1,000 machines, a gateway takes 520 requests a second, and almost never has two for one peer. For
100 requests, without batching:

| Step | Frames at first | Frames now | Least possible |
| --- | --- | --- | --- |
| Gateway to leader and back, 68 reads and 24 writes | 184 | 184 | 184 |
| Confirmation of 68 reads | 272 | about 60 | 0, with leases |
| Replication of 24 writes | 96 | 48 | 48 |
| 6 write and 2 read transactions | about 230 | about 170 | about 100 |

So the floor is about 1,700 frames a second, or half of one of these cores before any work is done. TCP adds a bare
acknowledgment to every second frame (a third of all segments, by `ss`).

## Tried

Ten machines, `purlane` at 120 item writes/s each, one run each. The machines differ too much to rank small changes.

| Change | Frames/s of a node | Idle CPU | Kept |
| --- | --- | --- | --- |
| Baseline | not recorded; 3,100 packets/s | 26% | |
| Entries and confirmations go to a quorum first; one confirmation round at a time | 1,340-1,420 | 28-36% | Yes |
| One leader a node in place of two, on top of that | 1,150-1,260 | 37-47% | Above 16 nodes |
| Turns aligned to a 1 ms grid, so that sends leave in bursts, on top of both | 1,220-1,260 | 37-40% | No: the median read rose from 5.7 to 7.9 ms |
| Lease reads | 12% fewer | no change | No: see entry 006 |

At 250 item writes/s each, the first change cut the median read from 14 ms to 6 ms.

## Wrong guesses

- That the 600 us of user time for each request was background work. The profile is flat: the same code takes about
  25 us on a busy core, and here every turn starts with cold caches.
- That pacing turns would batch the tunnel's work. Packets still arrive one by one.

## Not tried

- Releasing outcome markers through a watermark in the frame header, in place of a request: about 8% of the frames.
- One `io_uring` submission for all of a turn's sends. A saturated node spent 35 ms on a turn of 45 frames, because the
  tunnel process preempts it after each write.
- Moving leadership away from a machine whose host is starving it. Its gateway would still be slow.

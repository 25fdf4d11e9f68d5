# Failover that spreads, and repairs that build no queue

## Successors

A stopping node gave all its groups to one peer, which then led twice as many as the other. The planner now orders each group's followers, and both handoffs and
elections follow that order, so it also works for a crash and without the controller. Choosing the successor at the time of the failure was not built: the survivors would have to agree on loads first.

In the planner's model with 3, 6 and 12 nodes, the busiest successor takes 100% of a failed node's load without the order, and 50% with it.

A survivor also used to refuse writes for 40 s, at its limit on retry records. [Entry 431](431-record-index-on-disk.md) removed that limit.

## Repairs

Commit 28d5474 ran on six four-core machines at 1,400 item writes/s, after ten minutes of other loads. p99 was about 20 ms.

| Fault | p99 of the seconds from the fault on, ms |
| --- | --- |
| SIGTERM | 23, 20, 19 |
| SIGKILL | 29, 18, 19 |
| Machine destroyed | 118, 1,220, 25, 22 |
| Its repair, 30 s later | **140, 135, 147, 133, 89, 119, 97, 58, 59, 49, 70, 55**, 25 |

The lost machine's zone had one other, which received every replica. Each snapshot keeps four chunks of 256 KB in flight, on the connections that requests use. The limit of 64 MB/s
for each sender did not help, since that link was slower, and no fixed rate suits every network.

Chunks now shrink while their round trip exceeds the shortest one by 5 ms. A copy that would take over a minute uses full chunks, so a large replica is repaired as fast as before, and **still raises p99**.

| Four nodes on loopback, 225 MB, 2,000 requests/s; one run each on a busy machine | Worst p99 of a second, ms | Replicated after |
| --- | --- | --- |
| Limited to 600 Mbit/s, before | 262 | 33.4 s |
| After | 43; 66 in a later second | 34.3 s |
| Unlimited, before | 147 | 31.7 s |
| After | 59 | 32.1 s |

On six other machines, commit d5f27f0 had a p99 of 12-25 ms in every second of the repair, as before the fault. Full replication took 42 s with either commit. The second run had two minutes of earlier load, and so fewer retry records to copy.
Six nodes on one eight-core machine gained little: the worst second of the repair had 32 ms before and 28 ms after. The earlier of those runs followed 330 s of load, and no call failed in it.

## Requests on a silent gateway

A request that was sent to a destroyed machine waits for its client's timeout, which is 10 s in `coppice bench`. That made p99 10 s in the two seconds in which those 167 calls were retried.
No server can shorten it.

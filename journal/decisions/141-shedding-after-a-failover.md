# Serve the queue that a failover leaves

The conditions are those of [140](140-return-of-a-node.md).

## Problem

A gateway limited its calls to a group whose replies took over 200 ms, and halved that limit with each slow round trip. A
survivor near its capacity has such a queue for seconds, although the deadline is 5 s. The limit did not distinguish retries, and
a refused retry of a write gets a 500, after which SDKs back off for only 25-100 ms. One run had 126,000 refused tries and
15,457 failed calls.

## Options

| Option | Result |
| --- | --- |
| Let requests wait at the gateway | Not built. The queue of [091](091-gateway-pacing.md) is scanned whole, which is too slow at these rates, and a refusal after the wait has already paid for parsing. |
| A threshold of 500 ms | 72 failed calls in a run that was saturated before its fault, and none in three other faults. But `test_goodput_holds_at_five_times_the_capacity` failed: at five times a group's capacity, the queue is 2.9 s long when the first reply takes 500 ms. |
| **Keep 200 ms, and start only if the calls in flight amount to 800 ms of the group's recent replies** | Chosen. It sees a growing queue early, and tolerates a bounded one. Clusters with pacing keep the old rule, since a gateway there sees little of the queue. |

The overload of a whole node is shed earlier, by the limit of [142](142-overload.md), which prefers retries. The two changes were
not measured apart.

## A state that did not end

With that limit, a cluster that ran near its capacity for 150 s refused 1.5 million tries. Admitted retries kept the latency
above the limit's target of 30 ms, so the limit stayed at its minimum, most first tries were refused, and they became the next
retries. While most refusals are matched by retries, the target is now 150 ms. A second series refused 0.7 million, but the
capacity of the VM differed too.

## The returned node's gateway

In a run on the disk, 48 calls failed in the second after a restart. Only the restarted gateway had shed requests, and 629 of them
were retries of writes. These may now exceed a congested group's limit by 1,024 calls. The next three runs had 4, 0 and 0 failed calls; two earlier
ones, at a third less load, had none.

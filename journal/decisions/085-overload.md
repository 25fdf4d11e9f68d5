# Shed where the queue is

All runs are `scripts/measure/overload.py` on a shared machine with a load average of 20-115. The closed-loop peak
of one build varied between 3,200 and 27,600 requests/s, so only large differences mean anything.

## Problem

At twice the peak, commit 3320b36 kept 76% of its goodput, but the median request took 1.9 s and the backlog lasted 9 s
after the load had dropped. The nodes refused only 2,500 requests/s. A gateway judges a group by the time of its replies,
and does not see the queue in front of itself: a saturated thread serves every ready connection in each pass through its run
queue, so each pass is longer than the last. Every step of a write waits for one pass, and a transaction holds its items
for several steps.

## Options

| Option | Result |
| --- | --- |
| A lower cap on requests in flight | Not built. The requests that wait for a new leader would fill it, and a crash would cause errors. |
| Refuse whenever a pass is slow | Not built. One page fault or one slow turn would refuse requests at half load. |
| Keep a group congested for as long as requests for it are refused | Written, and dropped unmeasured: the halving limit that 100 gateways needed (`router/admission.rs`) arrived at the same time. |
| **A time budget for each pass, after two slow passes in a row** | Together with that limit: 16,000 refusals/s and a recovery of 3 s at twice the peak. The two were not measured apart. |

A pass of under 128 requests reads no clock, so the budget costs a counter at normal load.

## Wrong guesses

- The first "goodput" was 127-189% of the peak. A closed loop of 512 clients is not the peak, since longer queues make
  larger batches. The script now takes the better of 512 and 2,048 clients, and reports item writes apart, because reads
  are shed later than writes.
- One second of each recovery was the generator's own backlog. The script now drops a request that waits 0.1 s for a
  connection.

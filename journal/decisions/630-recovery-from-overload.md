# Recovery from an overload on many machines

## Problem

On 50 and 100 one-core machines, p99 stayed high for 3-5 s after an overload. Each node's metrics were sampled every second on 50 machines, and showed three causes.

1. **The target was within the noise.** At half the peak, some machine always had a queueing delay of 30-80 ms, against a target of 30. Pauses began at 10 ms. Its groups were
   throttled below the offered rate, so 6,158 calls were refused before any overload, and a backlog hardly drained.
2. **A request could wait for 2 s.** The last ones of an overload therefore ended in the third second after it, whatever the capacity was.
3. **Read locks expired before their validation.** They lasted 50 ms, and a round trip took 100-600. A TransactGetItems on a hot wallet retried until the load fell.

## Options

A temporary patch read the constants from a file, so that one cluster of 100 machines ran them in turn. Each row is one run: half the peak, five times the peak, and half again, for 7-8 s each, from 2,048
connections on each machine. The peak is a closed loop of 512 on each, 89,300-90,000 item writes/s. The second half of the table is from another cluster. p99 was about 450 ms before the overload.

| Target, ms | Longest wait; newest first after, s | Other settings | Item writes at 5x | p99 of the third second after it, ms |
| --- | --- | --- | --- | --- |
| 30 | 2; 1 | As before | 89% | 2,435, and 2,048 in the fourth |
| 30 | 1.5; 0.5 | | 82% | 1,722 |
| 30 | 1.5; 0.5 | No pauses | 95% | 2,048 |
| 30 | 1.5; 0.5 | Pauses from 60 ms; four times the reserved window | 96% | 2,048 |
| 60 | 1.5; 0.5 | Pauses from 60 ms | 104% | 1,722 |
| 100 | 1.5; 0.5 | Pauses from 50 ms | 101% | 2,048 |
| 100 | 1.5; 0.5 | Pauses from 100 ms; no reserve | 117% | 1,218 |
| 100, and 30 for a gateway's own window | 1.5; 0.5 | Pauses from 100 ms | 102% | 1,448 |
| 100, and 50 | 1; 0.1 | The same | 105% | **861** |
| 100 | 1.5; 0.75 | A ninth of the pause and a quarter of the reserve, as in all further rows | 118% | 2,435 |
| 100 | 1.5; 0.75 | Read locks of 600 ms | 124% | 1,218 |
| 100 | 1.5; 0.75 | Read locks of 250 ms, as in all further rows | 118% | 1,722 |
| 70 | 1.5; 0.75 | | 119% | 1,722 |
| 100 | 2; 1 | | 126% | 2,435 |
| 150, and 60 | 1.5; 0.75 | | 123% | 2,048 |
| 100 | 1; 0.2 | | 123% | **609** |

The target and the pauses decide the goodput, and only the wait decides the recovery. Goodput exceeds 100% because longer queues make larger batches. The longer read lock
lowered the p99 of TransactGetItems at half the peak from 1,900 to 1,230 ms.

The simulator chose among the targets. The commands are those of [entry 450](450-one-flow-control.md), without pauses and with a wait of 1 s in the last three rows.

| Target, ms | Reserve | Served in the moderate; the severe overload | Oldest intent of 60 nodes on six cores |
| --- | --- | --- | --- |
| 30 | Whole | 7,327; 4,897 | 5.5 s |
| **75** | **None** | 8,525; 5,550 | 5.7 s |
| 75 | A quarter | 8,510; 5,648 | 10.3 s |
| 100 | None | 9,348; 7,417 | 13.9 s |

So the reserved window is deleted, the target is 75 ms, a request waits for 1 s, and pauses begin at 64 gateways, not 16.

## Result

Commit 09e3d5b recovered in 2 s after six of eight overloads of 50 and 100 machines, and in 3 s after the other two. In the one on 50 machines, nine in ten of the late refusals came from one
machine, whose own delay stayed above the target at half the cluster's peak. Another refused 6,790 of its clients' calls before the overload. The reserve had been meant for such gateways.

With 8,192 connections on each of 100 machines, a target of 100 ms and a wait of 2 s, item writes were 73% of the peak and recovery took 6 s. A node then refuses as many requests as it serves, and its
generator shares the core. The shorter wait refuses more often, so the final settings probably do no better. They were not run with that many.

## Cost

A new table starts more slowly, because its one leader runs with a longer queue. Of 20,800 requests/s, 200 simulated gateways were served 13,900 in the first 5 s with a target of 70 ms, against 15,100.
In the third 5 s, 645 a second still failed, against 7. That was with the balancer of before [entry 640](640-spreading-a-viral-range.md).

The seeded campaign then refused requests on clusters without a fault (seeds 2929 and 8426 of c11aa87). With the least window, a few contended transactions or old releases held the credits for over a second.
A gateway with at most 16 waiting requests now lets them wait for 2 s. The overloads were not repeated with that rule.

Without any reserve, the gateway of a hot leader kept 4 credits at twice the target delay. Its test had been changed to a delay below the new target, which hid that.
b4ae835 restores the test, and a reserve of at most 64 credits for a gateway's own window. The overloads were not repeated with it either.

## A wrong guess

With 8,192 connections on each of 50 machines, goodput fell to 15% and latencies rose to 30 s. The nodes were idle meanwhile. Each generator's connections stopped at about 6,000 and its CPU time doubled, which fits
a search for a free ephemeral port in each `connect`. With four loopback addresses in place of one, all 8,192 opened in 3 s.

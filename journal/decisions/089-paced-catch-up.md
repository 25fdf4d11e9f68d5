# Pace a returning node's catch-up

## Problem

A node that returned after 8 s caused longer write gaps than its loss had. Metrics of all nodes, sampled four times a second
in one run of `scripts/measure/failover.py` at 19,600 requests/s on contended cores, showed two causes.

- **The leaders sent the backlog at once.** After `SIGCONT`, one leader sent 145 MB in an interval of 1.5 s in which it did not
  answer `/metrics`. Errors on the surviving nodes began 0.9 s after a restart, before the first leader transfer.
- **Leaderships returned too early.** Transfers began 1.2 s after the process had started, while other groups still lacked
  about 100 MB. Each took 0.4-0.6 s.

The choice of the first follower was suspected too. It goes by log progress, so it does not select a lagging one; it is unchanged.

## Options

| Option | Verdict |
| --- | --- |
| Only delay the transfers | Not built. The errors began before them. |
| A smaller window of appends in flight | Not built. Raft frees one slot for each heartbeat response, and a resumed node answers 80 heartbeats for each group at once. |
| A fixed rate | Not built. A follower would never catch up with a higher write rate. |
| **Twice the group's write rate plus 10 MB/s for each node, and no optional transfer to a node that is being limited** | Chosen. The two parts were not measured apart. |

## Measurement

The builds ran alternately. Each cell gives the longest write gap after the return, and the failed calls of the whole run.

| Requests/s | Limit | Restart | `SIGCONT` |
| --- | --- | --- | --- |
| 20,000, with tests on the other cores | On | 0.35 s, 2; 0.36 s, 0 | 0.11 s, 0; 0.42 s, 6 |
| | Off | 0.23 s, 0; 0.32 s, 0 | 0.60 s, 0; 0.59 s, 0 |
| 38,000-44,000, which is 70% of the peak | On | 0.50 s, 507; 0.26 s, 1,427; 1.3 s, 3,456 | 0.49 s, 83; 1.9 s, 1,534; 0.19 s, 0 |
| | Off | 0.73 s, 1,720; 0.53 s, 304 | 0.89 s, 949; 0.28 s, 0 |

**The change does not solve the problem.** At 20,000 requests/s it shortened the gap after `SIGCONT`, and not the one after a
restart. At 70% of the peak, runs of one build differ more than the builds, and the worst runs had the limit. It was
committed after the first pair at that load, which favored it; the later runs did not. It costs a longer time with one replica
behind: about 5 s instead of 3 s at 20,000 requests/s.

## Wrong guesses, and what remains

- The diagnosis ran beside another benchmark on the same cores. The old build's gaps of 1.3-2.5 s in that run were at most 0.9 s
  without it. A first run of the new build had gaps under 0.2 s and no failed call, but at only 13,300 requests/s.
- At 70% of the peak, 8 s of writes exceed the log's memory, so some groups catch up by snapshot. Snapshots have their own rate,
  and do not delay transfers.
- In several returns, with and without the limit, the placement
  also moved leaderships from one surviving node to the other. In the run with the 1.9 s gap, the receiver then ran
  about 40 turns a second while it sent a snapshot, and the other survivor 1,400. Pausing the balancer until a returned node
  has caught up is the next option to try.

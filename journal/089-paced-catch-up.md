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

The cost is a longer time with one replica behind: about 5 s instead of 3 s in these runs.

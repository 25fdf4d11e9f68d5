# Commits that can wait

## Problem

One client's transaction caused 10.7 frames. Two of them carried only the commits of its data keys, and a trace of system calls showed
them leaving before the client's answer, which they delayed by about 55 us. Entry 121 had rejected delaying them, because a read of the
item through another gateway would wait too.

## Options

| Option | Why not |
| --- | --- |
| Answer first, and send the commits at once | It saves no frame |
| A short fixed delay | It would lengthen every turn of a contended item |
| No delay to a peer for some time after any wait there | Under load some request always waits |
| **A leader tells the coordinator of each intent that a request waits for** (2012078) | Chosen |

A commit waits up to 10 ms for another message to its node. Behind a queue, the notice leaves when the intent is logged, so it arrives before
the vote. A request that meets an intent after the client's answer waits for up to one round trip. Clusters of over 32 nodes delay nothing,
for the reason in entry 121.

## Result

| Measure | Before | After |
| --- | --- | --- |
| One client: frames for a transaction | 10.7 | 8.7 |
| Its median on tmpfs, ms, two clusters in turn | 0.67, 0.67, 0.68, 0.70, 0.75 | 0.60, 0.57, 0.66, 0.65, 0.84 |
| Its median with a simulated sync, relative, by entry 212's method | 1 | 0.96 |
| The same on a busy disk | 1 | 1.03 |
| `purlane`, frames for a request, at 1,000 and 6,000 requests/s | 3.97, 2.11 | 3.90, 2.10 |
| `hot-item --variant non-commuting`, 16 clients, requests/s | 1,344, 1,398 | 1,436, 1,410 |
| `hot-item --variant mixed` | 5,634, 6,032 | 5,834, 6,111 |

The last three rows ran both builds at once. `purlane`'s latencies and CPU did not differ. Nothing was measured between machines.

## Read transactions

A validation waited for every write of its group to commit, and forced the open batch out. It now waits only for the entries that the first
round read, as a plain read does. The gain was not measured. Omitting that wait is the planted bug `validate-uncommitted-entry`, which seed 151 caught.

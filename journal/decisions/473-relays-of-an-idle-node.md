# An idle node of a large cluster found no relay

## Problem

1,000 nodes were founded while two of their 100 machines were cut from half of the others. `init` timed out after 120 s, with two groups still
incomplete. Above 200 nodes, 97% of the rounds of probes used only relays that are connected to the sender and are grid neighbours of the peer
(entry 251). Under load there are always some. An idle node has about 28 connections, mostly to the members of its groups, so it waited for one of the other rounds,
about every two minutes.

The simulator missed it because its scale scenario cut links only after traffic had connected the grid. `--partition-at-start` now cuts them first.

## Change

Each round also considers two grid neighbours of the peer that the sender must dial. Only a node that shares a group with the peer may choose any of them; the
others choose among their own neighbours. So the peer gets no connection beyond its row and column, which entry 251 requires.

| One simulated run each | Before | After |
| --- | --- | --- |
| `scale --nodes 1000 --partition-at-start --start-seconds 2 --slow-connection-percent 0` | Four groups missing after 85 s, when it was stopped | Founded in 40 s |
| 240 nodes on 24 cores, cut and overloaded: requests/s after a loss; oldest intent | 1,929; 6.2 s | 1,906; 6.3 s |

A first version sent one more probe in each round, and took 37 s. It was dropped, because probes are what an overloaded cluster has too many of.

# Replica placement

## Problem

Batching needs each node to replicate with few peers, at any cluster size and after any history of failures. Fixed
copysets from node permutations give that, but have to be rebuilt when nodes come and go.

## Decision

A greedy choice with an ordered cost: shared zone, shared machine, disk space, peers beyond 10, replica count, new peers.
Candidates are the members' peers and the six emptiest nodes of a few zones, so a choice does not visit every node. All
figures are from the seeded model in `crates/controller/tests/planner`, seed 0.

| Most peers of one node | Without the peer costs | With them |
| --- | --- | --- |
| Grown from 1 to 20 nodes, one at a time | 19 | 12 |
| 99 nodes after losing one of three zones | 16 | 9 |
| 1,000 nodes drained to 500 | 14 | 12 |

A new cluster has only 2-7 peers a node, fewer than I expected. A lost node is therefore rebuilt from few sources, and a
cluster that doubles at once forms new groups on the new nodes and fills them by leaf migration, not by moving replicas.

## What failed

Evening out replica counts ran beside repairs at first. Counts are transient then, so it undid its own moves. It now waits
until at most 2% of the groups are copying. Replicas copied when a lost zone returns (about 2,000 and 200 are necessary):

| | At once | After the other moves |
| --- | --- | --- |
| 999 nodes | 3,383 | 2,265 |
| 99 nodes | 312 | 221 |

Leaders move along chains of groups, since a node with 3 leaders may have only neighbours with 2. Leadership cannot leave
an island, so counts of 1-3 remain at 999 nodes after a zone's return; the load balancer covers the rest.

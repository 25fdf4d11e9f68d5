# Gateways learn of a failure from the map

## Problem

With one zone of 210 nodes silent, p99 went from 6 to 330 ms for the whole outage. Each gateway kept its hint for each group until a request to the dead leader had waited 200 ms or more.
There are as many hints as gateways times groups, so a large cluster at a low rate takes minutes to replace them.

The simulator shows the same on 201 nodes at 1,675 requests/s. The arguments are in `test_p99_returns_three_seconds_after_a_zone_goes_silent`.

| p99 in ms | Before | Second 1 | 2 | 3 | 4 to 15 |
| --- | --- | --- | --- | --- | --- |
| Without the change, seed 0 | 8 | 735 | 1,074 | 412 | 408-415 |
| With it, seeds 0 to 2 | 8 | 725-783 | 1,098-1,233 | 8-9 | 7-9 |

## Options

Only the last was built. The others were rejected by calculation.

| Option | Verdict |
| --- | --- |
| Drop the hints to nodes that the map has as down | Too late by itself. The controller declares a node down after 5 s on 200 nodes, and after 17 s on 1,000. |
| A gateway drops all its hints to a process that failed one probe | On a large cluster a node leads one group, so a gateway would still wait once for each. |
| Gateways gossip their suspicions | A second failure detector, which spreads the errors of one cut link to everybody. |
| Use what leaders already report | A new leader reports at once, and the map already reaches every node. It needs no new message. |

## Decision

When the map names another leader for a group, or has the hinted node as down, a gateway sends its next request to the map's leader.
The map can be older than the hint, so that node is only a candidate: tries in flight go on until it has answered as the leader. Abandoning them would abort transactions whenever the map lagged behind two transfers.

A read travels through the first follower of the map, which can be silent too. The controller now lists a group's lagging voters last. That changes a group's record when its first follower starts or stops lagging.
The two parts were not measured separately.

In one run of 75 real processes on four cores, at 1,500 requests/s, p99 was 7 ms before a zone was paused. It was 115 and 1,245 ms in the first two seconds, and 4-7 ms in the other 48.

## What remains

In the second after the zone's machines start again, p99 is about 950 ms, with and without this change. Its cause was not examined.

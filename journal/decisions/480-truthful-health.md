# Health reports that are true

## Problem

`/health` was 200 whenever the stored map named the node. A member that restarted with the wrong cluster key, or that was cut off from
every group, stayed in the load balancer and failed every request. Two `init`s with one join list, run while the nodes could not reach each
other, gave two healthy clusters and one debug line. The documented upgrade loop piped `coppice status` into `jq -e`, which succeeds on empty
input in jq 1.6, so it went on while the node was down.

The simulator missed all three: it calls every gateway whatever its health, never reads `is_ready`, and founds a cluster once.

## Readiness

| Option | Result |
| --- | --- |
| The controller answered recently | Rejected: a controller outage would eject every gateway, although requests go on. |
| A local replica knows a leader | Rejected: a learner or a rejoining replica never campaigns, so it never forgets a leader, and a gateway can host no replica. |
| Clients' requests succeeded recently | Rejected: an ejected node gets none, so it would never return. |
| **Evidence of one data group's quorum in the last 5 s** | Chosen. Leading a group with a live majority is evidence and costs no message. Any other node pings one group a second, and three random ones after a miss. |

One group is enough on purpose: a dead group fails the same keys through every gateway, so ejecting gateways would only add to the damage.

## Two clusters

Requiring a majority of the join list for `init` would prevent most cases. It would also break the documented growth of a one-node cluster, and
reservations are not durable, so it would prove nothing. The nodes detect the conflict instead, as soon as they are in contact.

Stopping both clusters would let a mistaken `init` on one emptied machine stop production. So they rank themselves: tables first, then nodes, then the cluster id.
The lower one refuses requests and answers 503. A conflict needs equal join lists, or each cluster's list must name a member of the other, so a reused address stops nobody.
While the two cannot reach each other, no node can know, and both serve.

# The overload of 1,000 nodes, repeated

## Result

Commit 910b145 ran the fourth attempt of entry 162 again: 4,000 item writes/s, two machines cut from half of the others, and two destroyed. It
did not collapse, and verified; docs/reference/performance.md has the figures. **But at least four transactions stayed in doubt for 95-146 s.**

One machine lost 30% of its core to its host, and two of its nodes stopped answering in time. One of them was the second live replica of two groups
whose third was destroyed. Those had no lasting leader for 2-3 minutes, and the oldest transaction ended with one of their elections. The other three ended some seconds
before the first election, so they did not wait for these groups. They probably waited for the second node, which led a group that had a quorum. That counts as a violation of P6.

## Cause

The first of those nodes logged thousands of failed TLS handshakes, and its machine had 6,700 connections. About 700 nodes had dialed each destroyed node, although
a node has 62 neighbours. In simulation, 88% of the nodes that dialed a lost one were relays of probes: each round of each neighbour chose three new ones.

A cluster of 24 simulated nodes, 15% of them slow, then showed the same without any dial. Probes and their replies each had a frame of their own, and were
over half of a slow node's frames. Its turns grew to seconds, so its peers' holds expired between its reports. It never answered again.

## Changes

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Above 200 nodes, most rounds use only relays that are connected to both nodes | Of 400 simulated nodes, those that dial a lost one | 214-249 | 62-73 |
| | Of 250 real nodes on 25 machines, failed first dials to a paused one | 72-196 | 41-85 |
| | Connections of the paused machine | 3,739 | 1,429 |
| Probes share the frames of a saturated node, and a hold lasts until that node's next frame | Seeds of the 24 nodes that exceed 30 s | 3 of 4 | 0 of 8; at most 18 s |

The code before entry 250 exceeded 30 s in two of those four seeds. In the runs on 25 machines, ten busy loops also competed with one machine's nodes. That did not
reproduce the failure: the oldest intent was 5.5 s before and 5.2 s after, at 1,375 and 1,363 item writes/s. Each is one run, and neither has the second change.

## What remains

- Neither change has run on 1,000 real nodes, so it is not known that they are enough there. At cccc7bf, `overloaded_fleet.py` ran 600 processes on 19 cores at 2.6 times what they served. Single
  intents aged steadily to 26, 28 and 24 s, and may have passed 30 s between readings. Where they waited was not recorded. With 150 processes on four cores the oldest was 3 s.
- A group hands its leadership back to its preferred node even if that node is saturated. In the run, one did so three times.
- The slowest machines' gateways get the lowest limits. 80 s into the run, one had filled nothing and the median one over half; all had finished 45 s later.
- Inspection during the run added load to every machine, and coincides with the two dips of its rate.

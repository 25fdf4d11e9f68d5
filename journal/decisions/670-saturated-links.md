# Flow control on a saturated link

## Problem

During a bulk fill of 100 one-core machines, two nodes were reported down, and three groups had no leader for over a minute. One had received 7 GB and sent 1.9, and had looked up 1.2 million retries.
Its timers were nearly on time. The queue was in the network, where [the one signal](450-one-flow-control.md) does not look, so each reply enlarged the windows, heartbeats came late, and tries that timed out were sent again.
A credit also stood for a call of any size. The simulator has no bandwidth, so no scenario had shown either.

## Options

`node/tests/cluster/bandwidth.rs` gives each of six nodes an inbound link of limited bandwidth, and sends puts to a new table in a closed loop. A cell has the applied writes as a share of what one link carries, in five periods.

| Option | 2 KB items, 2 MB/s, 12,000 clients | 50 KB, 12.5 MB/s, 1,200 | 390 KB, 125 MB/s, 600 |
| --- | --- | --- | --- |
| Before | 22%, then 0 | 0 | Not run |
| Replies also report the queueing time of received frames | 22, 0, 6, 4, 0% | | |
| A quarter of that time | 22, 13, 0, 1, 0% | | |
| **Credits by size, and the age of large calls** | 86-170% | 99-100% | 55-90% |

Over 100% means that leaves had moved behind other links. The first guess failed because a reply must cross the same queues, and because the link of a follower fills as easily as the leader's.

The gateway sees all of those links in the age of a call. Age alone would punish distance again, so it counts only as far as the bytes in flight exceed those of the smallest window.
It counts from the first try, so quick refusals of a large call do not enlarge the window. The two parts of the change were not measured apart.

A group whose writes take 500 ms because of distance alone is limited to about 600 KB in flight, by calculation. Many gateways can still overfill one link, since each may always send one call.

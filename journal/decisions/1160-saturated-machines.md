# One saturated machine

## Problem

A machine whose link is saturated has short turns, so only its round trips show it. `saturated_link.py` limits one node of five while the other four get 10,000 requests/s. With 300 packets/s, 6cb107bd recovered in time.
With 150 packets/s it never did, and with 2 MB/s late or never. Three causes were found:

1. A transfer waited for the successor's acknowledgment and timed out after 500 ms, so a degraded leader with a longer round trip kept its groups.
2. The verdicts of its peers waited in the same queue as the entries for its followers. One node led for 12 s.
3. A node that lost its term got it back at once ([bug 510](../bugs/7510-leadership-returns-to-a-saturated-node.md)).

On 24 real machines, some shards of a slow machine also kept leading, and a shard that had inherited two groups halved the cluster's closed-loop rate.

## Result

These are alternating runs of the optimized test profile, on six cores of a 32-core EPYC VM whose other cores and disk were busy, with the data in memory. The new build also had the other changes up to 62adc4d7.
Each cell has three runs. p99 is that of the worst second from 10 s after the limit, and the median second's p99 was 2-5 ms before it.

| Limit | p99 of 6cb107bd, ms | p99 now, ms | Failed or dropped with 6cb107bd, thousands | Now |
| --- | --- | --- | --- | --- |
| 150 packets/s | 3,408; 16,253; 1,573 | 2.9; 5.6; 3.2 | 153; 159; 163 | 10; 30; 29 |
| 2 MB/s | 9,962; 3,015; 12,487 | 2.8; 2.9; 3.6 | 68; 157; 93 | 9; 24; 22 |

The latency is back after 5-7 s. **Until then, requests still wait for seconds**, and the generator drops those that find no free connection.

## Each change

The simulated figures are single runs of `coppicedb-sim scale --nodes 24 --disturbances saturated-links`, with 100 item writes/s for each node, `--packet-rate` for all machines and `--saturated-packet-rate` for three.

| Change | Evidence |
| --- | --- |
| A degraded leader tells its successor to campaign after 300 ms, behind its entries | With 2,200 and 500 packets/s, p99 through the others fell from 4,000 to 120 ms, and the transfers from 123 to 9. That build also had the next row and the fix of bug 510. |
| The least round trip of each second is a signal of its own | It acts after three windows, and beside cold reads, whose margin is 250 ms. Only unit tests show its gain alone. |
| The margins for a round trip grow with the median link's queue | With 1,300 packets/s on all machines, the previous row alone degraded up to seven, and p50 rose from 350 to 630 ms. With the margin, it was up to three and 300-470 ms. 6cb107bd had 280-600 ms. |
| A node judges itself after 2 s of round trips above a second | With 1 MB/s on busy cores, it was degraded after about 5 s in place of 12, and 2,300 calls failed in place of 32,000 and 42,000. |
| A lasting verdict counts for all shards of a process | On real machines, one with 30-60% steal then led nothing throughout. With the next row, four closed loops served 466,000-504,000 item writes/s without a collapse, but 7cf37bb3 had 541,000 and 378,000 there. The runs were too short to show a gain. |
| The controller gives the groups of degraded nodes to the followers that lead least | In the planner's model, no shard leads three groups beside a follower with one. |

## What went wrong

- The first simulated cluster collapsed from lock contention on its 960 keys, not from its links. The figures above are with 9,600.
- At first every verdict counted for the whole process. On real machines, a burst of a few seconds then cost a healthy machine all its groups for 30 s, so a shard now needs 12 verdicts. That form has not run on real machines.
- Shedding the clients of a saturated gateway worked with the project's generator, failed every call of a real SDK, and was reverted ([bug 540](../bugs/7540-clients-collect-on-a-saturated-node.md)).

## What stands in the way

- With one group for each shard, any handoff doubles the load of a shard until leaves have migrated. A handoff in proportion needs more groups, which cost packets.
- A leader sends a slow follower all its entries, so that link stays full. Bounding the bytes in flight by their delay was not tried.
- While all links are saturated, up to three of 24 equal nodes are still degraded.

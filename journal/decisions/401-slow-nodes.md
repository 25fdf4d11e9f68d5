# Slow nodes

## Problem

With 40 ms of delay on one machine of six, p99 through the other five went from 18 to over 100 ms for as long as it lasted. No leadership moved, and `status` said `up`.

## Design

Nodes that share a group compare three delays and tell an outlier, which hands off its groups. That needs no controller and no frame of its own. The planner separately
weights each node's load by its measured capacity, and moves replicas. [control-plane.md](../../docs/internals/control-plane.md#slow-nodes) has the rules.

## Each change by itself

Thirty simulated nodes of commit 28d5474 serve 6,250 requests/s at a p99 of 9 ms. Three become slow, and they share groups. A cell is p99 in ms through the other
gateways, in seconds 10-15 / 20-25 of one run. The command is that of [entry 450](450-one-flow-control.md) with `--nodes 30 --disturbance-seconds 25`; mechanisms were disabled by editing the source.

| Slowness | Nothing | Capacity weights only | Handoff only | Both, and a group with two degraded members replaces one |
| --- | --- | --- | --- | --- |
| 150 ms of delay | 389 / 386 | 389 / 386 | 182 / 180 | 10 / 10 |
| A pause of 100 ms each second | 39 / 47 | 39 / 47 | 13 / 18 | 9 / 9 |
| Disk 20 times slower | 41 / 42 | 41 / 42 | 43 / 42 | 9 / 9 |
| CPU ten times slower | 1,166 / 1,246 | 1,166 / 1,246 | 983 / 438 | **406** / 11 |
| CPU three times slower | 25 / 24 | 24 / 23 | 25 / 38 | **24 / 38** |

The last row is a miss: such a node is near the limit of detection. Among 36 nodes, the same disturbance gave 10 ms.

Weights gain nothing within 25 s. They are for machines that are unequal for good: in the planner's model, a node of half the speed goes from 4,000 led writes/s to under 3,000 in a minute.

A degraded node still coordinates its own clients' transactions, and their intents live longer. With 1,200 keys in place of 6,000, p99 stayed near 100 ms after the handoff, probably for that reason.
Passing those transactions to another coordinator was not built; `/health` lets a load balancer leave the node.

## What went wrong

| Observation | Cause | Change |
| --- | --- | --- |
| A viral key on 96 machines: 7% of the requests failed or were dropped, and a machine stayed hot for 37 s | Inferred from three degradations and three stuck machines: each leader of the hot group looked slow and handed it on. The balancer then ignored a group without a healthy member. | A busy node with 1.5 times the median requests is not judged, and such a group can shed load. With these and the other changes, no request failed, but a machine was still hot for 28 s. |
| The first form of that rule compared all work | Peers delay their frames for a saturated node, so the busiest sent only 1.4 times the median messages | Count requests |
| Migrations never stopped | A weight fell by 5% or rose by 1% every second, so it followed noise | Steps of 15% every 10 s, with a dead band. In the model, 184 leaves moved in ten minutes before, and none after. |
| 1,588 migrations in 70 s of overload | The balancer assumed the noise of independent arrivals, but a saturated cluster serves in bursts | It measures the noise. In the model with 80% noise on 100 nodes, 20,780 leaves moved in a minute before, and under 100 after. |
| Three slow nodes in one group were never degraded | Each had two healthy peers of four, and needed a majority | Half of the peers suffice |
| On 1,000 nodes, a node recovered and relapsed within a second, and each new cause published a map | Peers apply the cap to different sets of nodes | Three windows of hysteresis, and the first cause stays |
| On 1,000 nodes on 100 machines, **an intent lived 30.3 s**, against 7.1 s in [entry 474](474-recovery-storms.md) | Each leader of the controller looked slow, and it reached term 20. The last handoff came 2 s before the load. All nodes dialed the new leader, which also led a data group, and 518 found it unreachable within 26 s. | The controller stays on a degraded node (8e0cfec). The longest intent of the next run lived 13.3 s. |

## What remains

- Any election of the controller can make most nodes dial its new leader. On a saturated machine, that would delay its data groups in the same way. Pulling the map only from connected peers left the
  new leader of 400 simulated nodes with 100-125 connections, against 129-156. The simulator shows no such storm either way, so the change was not kept.
- A node that keeps a third of its CPU is often not degraded. On one machine, p99 then rose 1.8 and 2.1 times.
- The margins are a few milliseconds, so a lightly loaded cluster of noisy machines degrades many: 65 of those 1,000 nodes while idle. On 100 loaded machines, only the ten with injected pauses or delay were.
- Two runs of `slow_node.py` on a VM whose host was overloaded say nothing about latency: p99 was 12-1,245 ms before any fault. Even there, the healthy cluster moved no leadership.

# Spreading load

## Problem

A new table starts in one group and must reach 1,000 nodes within about 30 s, from reports that lag by a second, without
leaves moving back and forth.

## Options

From the seeded model in `crates/controller/tests/planner`: rates are averaged over 1 s and reported twice a second, and a
migration takes 0.6 s whatever else its source does. That last assumption favours a wide fan-out.

| Destinations of a very hot node | 250,000 writes/s on 1,000 nodes, to 2.5 x mean | 2,500 writes/s a node on 100 nodes, to 1.25 x mean (5 seeds) | Viral range on 100 nodes, to 1.5 x mean (5 seeds) |
| --- | --- | --- | --- |
| 1 (doubling) | 20.6 s | 17.6-25.6 s, 3,650-4,000 migrations | 9.4 s for one seed, over 10 s for the next |
| 3 | 10.8 s | 14.8-15.4 s, 2,800-3,100 migrations | 5.2-7.3 s |
| **7** | 7.2 s | 10.5-11.6 s, 2,150-2,350 migrations | 3.5-5.3 s |

Two rules keep it stable:

- The amount minimizes the sum of squared node loads, followers included. On three nodes every node follows what it gives
  away, so moving one write relieves the source by only 0.6.
- A node rests until it has reported 1.2 s after its last migration. Without that wait (3 destinations), three nodes needed
  69 migrations instead of 15, and 1,000 nodes were still at 4.4 x mean after 30 s.

With 5% noise on every reported rate, 10,000 leaves on 1,000 nodes made 34 moves in the minute after converging.

## A wrong guess

Five leaves moved in a model with perfectly even load. I blamed reports that arrive at different times during a ramp, and
doubled the time for which a node must stay hot to 0.6 s. The cause was the model, which reported size 0 before a group's
first report. The 0.6 s stayed, because it exceeds the report interval and cost nothing measurable (viral range on 100
nodes: 6.7-8.3 s at 0.3 s, 5.2-7.3 s at 0.6 s).

## What real processes showed

On five nodes, the first move of a bulk fill sent half of the load to one node. Its deficit included the follower load that
it would get from the other moves anyway. A receiver now leads at most the mean. In the model, five nodes then need 33-37
migrations instead of 46-54, and 1,000 nodes at 2,500 writes/s each reach 1.25 x mean in 13.1 s instead of 15.6 s.

On 24 processes of one saturated machine (one run, development build), a new table's fill reached 8 nodes after about 2 s, and
`purlane` at 7,700 item writes/s was led by all 24 after about 7 s. The busiest node then led about 550 writes/s, ledger
included, against a mean of about 370; the absolute margin of 200 leaves that alone. Sources refused 9 of the 46 commands
because no leaf could move, probably because their leaves had only just arrived.

# Spreading by demand: built, and not kept

## Problem

A saturated leader serves a few thousand writes/s, whatever it is offered. With 250,000 writes/s offered to a new table on 300 simulated nodes, the first plan came from an early report and reached about eight destinations.
The guess was that a planner that sees the waiting and refused requests would reach the needed width in two rounds.

## What was built

The commit "Plan by the load that gateways hold back or refuse", which the next commit reverts, has the second version.

1. Each gateway counts the requests that enter a group's queue or are refused, minus those that leave it to start, and sends that rate with its reports.
2. A node of 1,000 reports only every 5 s, so the controller extrapolates from the reports of the last half second.
3. The planner multiplies the load of a very hot group by the resulting factor, and the source splits its leaves that much finer. Hot nodes divide the cool ones in proportion to their excess.

The signal itself is good: 1.6 s after the start, the controller estimated 247,000 and 248,000 of the 250,000 writes/s.

## Results

These are single runs of the new table on 1,000 simulated nodes, with the command of [entry 640](640-spreading-a-viral-range.md). Each takes a quarter of an hour. The two later builds also have other changes, so small differences mean nothing.

| Share of the offered rate that failed | Second 7 | 9 | 10 | 11 | 14 |
| --- | --- | --- | --- | --- | --- |
| Without the signal | 63% | 17% | 7.9% | 1.9% | 0.4% |
| First version, 64 destinations | 41% | 28% | 13% | 6.0% | Not run |
| Second version, 32 destinations | 68% | 44% | 33% | 19% | Not run |

In the first version, the source got two more plans for the few leaves that it had kept, which doubled its migrations and prolonged its suspension. The demand also dropped out of the mean while the source served nothing, so the first
hot destinations used up the cool nodes with small shares. The second version corrected both, and was no better.

## Why it does not help

The width of a plan is not the limit. In the second version, the first plan was right and came at 1.6 s, but its 33 migrations ended only in the fifth and sixth second, and the source began its suspension a second after the plan.
Each destination was then saturated too, and needed as long again. Two such rounds take over 10 s. Entry 640 had reached the same conclusion without building the signal.

The next attempt should shorten one round: suspend at once when a plan gives away most of a load, and give away the ranges of a nearly empty table before they have items to copy. A launch that is known in advance
needs neither ([entry 863](863-warm-throughput.md)).

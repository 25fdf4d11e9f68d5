# Leaves that are too large to move

## Problem

In one of three runs of `hot_range.py --traffic viral --rate 5000`, a node led 1.8 times the mean for 30 s. That run left no log, and
45 further runs at 2,500-5,000 requests/s reached at most 8 s. Their logs showed what a node waited for, though:

- The controller knows a group's busiest leaf and its leaf count. Idle leaves lower the mean, so for a group with viral leaves of 350 and
  330 writes/s it asked for 93, and the source answered that no leaf fits. The request was repeated until the ramp had changed the rates.
- Two leaves of `L` on one node stayed there while the other nodes had over two thirds of `L`, which is up to 2.1 times the mean.

On a plateau neither ends. The planner's model had hidden the first, because its source moved a leaf of up to twice the amount, where the
real one stops at 1.3 times. With that corrected, the model stalls for the whole plateau of 30 s.

## Options

| Option | Result |
| --- | --- |
| Move a whole leaf although the receiver gets hot, and let that shed its small leaves | Not built. The planner cannot tell a receiver with small leaves from one with large ones, so seven equal leaves would circle among three nodes. |
| Report the rates of more leaves | Not built. It changes the frame format, and two large leaves still do not fit. |
| **The source splits its busiest leaf if too few leaves fit an urgent move** | Chosen. It is a heat split with a third of the limits, and every move still lowers the sum of squares. |

The planner prefers any move of whole leaves, since it cannot see that a leaf is one hot item. It expects a split only of a node that leads more than
the write limit, so a lone leaf within its limits stays whole.

Median and longest time above 1.5 times the mean in the model, in seconds, of 50 seeds each:

| Nodes | Viral writes/s for each node | Before | After |
| --- | --- | --- | --- |
| 5 | 140 | 32, 34 | 1.6, 2.4 |
| 5 | 175 | 32, 34 | 1.2, 4.0 |
| 5 | 250 | 2.4, 32 | 1.0, 1.6 |
| 5 | 350 | 1.0, 9.3 | 0.5, 1.5 |
| 7 | 140 | 37, 42 | 1.9, 8.2 |
| 7 | 250 | 6.5, 36 | 1.2, 3.2 |

The same in `hot_range.py`, with five nodes on tmpfs and several clusters sharing eight cores:

| Requests/s | Before | After |
| --- | --- | --- |
| 2,500 | 5.5, 8.0 (3 runs) | 1.7, 3.0 (10 runs) |
| 3,000 | 4.6, 8.0 (11 runs) | 0.5, 0.7 (5 runs) |
| 5,000 | 0.9, 4.7 (25 runs) | 0.2, 1.0 (10 runs) |

The builds ran one after the other, under varying load. An earlier build of the change took 5.1 s at 5,000 requests/s and 6.1 s at 2,000, while seven clusters and a compiler saturated those cores. In that first run a
leaf was over its limit for 3.6 s, and p99 was 1.2 s.

## A node that follows nothing

The corrected model also failed one seed of the test of light loads, at 1.51. That node led 1.5 times the mean and followed almost
nothing, so its total load was within the noise of the mean. Making its moves urgent changed nothing, because it was not hot. A node is now ranked as if it
followed at least half of the mean. Entry 240 had applied such a bound to the moves too, which made a leaf bounce; they keep the real loads.

## What remains

A node with one leaf under the write limit is left alone. Where the mean is under 333 writes/s, as below about 2,000 requests/s on five nodes, that can exceed 1.5 times the mean.

A step to 10,000 requests/s is unchanged. In four alternating runs on tmpfs, its p99 was 2.1-5.4 ms, and 3.2-6.0 ms before. An hour's viral ranges
(`viral_ranges.py`) ended with 260 leaves, 55 after the idle time, and no error.

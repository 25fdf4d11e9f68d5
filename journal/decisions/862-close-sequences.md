# Close sequences of sort keys

## Problem

A leaf whose sort keys ascend is cut once, because its traffic would leave any further cut behind. The test for that required the last third of a window to lie beyond its first third.
Four writers that append timestamps with clocks 300 ms apart fail it: their keys overlap. The hot end was split again in every window, each time into leaves that were cold a second later. That made 163 leaves where equal clocks make 4.

The opposite case must keep splitting. Writers that put their own prefix before the timestamp also ascend, and a cut between two prefixes spreads their load for ever.

## Options

Only the last one was built.

| Option | Result |
| --- | --- |
| Treat a leaf as sequential if both edges of its keys advance | The prefixed writers pass that test too, and would never split. |
| Split in two, and stop if the lower half is idle two seconds later | The balancer moves one half at once, and the evidence with it. |
| Wait 10 s before splitting an advancing end again | The prefixed writers would stay over the limit for 10-20 s. |
| Compare the distance between the writers with the speed of the leading one | It needs no state, and decides in the first window. |

## Decision

A leaf is also sequential if one edge advances, and would cover the spread of the recent keys within 10 s. The cut is then at the trailing writer, so that all of them stay in one child.

Distances between keys need a scale. With a radix of 256, the carry from `19.9` to `20.0` would be thousands of times larger than the step before it. Each byte position therefore gets the radix that the sample shows.

With four writers and 2,000 writes/s for 20 s, decimal, clock-time and binary timestamps now each make 4 leaves, also descending and across a full hour. Prefixed ones are still spread.

## Costs

- About one window in 500 of steady random keys looks as if an edge advanced. Its split comes half a second later. Batches of adjacent keys do so more often while a window holds only a few of them.
- More than 12 writers that are further apart than a quarter of a second each are not recognized, because the leading one has too few of the 256 samples.
- Merging needed no change. The leaves behind a sequence are cold, and merge after a minute as far as their sizes allow.

## On real processes

Four writers with numeric timestamps and 1,600 writes/s for 15 s, on three nodes, made 66 leaves before the change and 4 after it.

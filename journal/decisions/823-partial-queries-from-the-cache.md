# Answer a Query with a limit or a condition from the item cache

## Problem

A key list covered one range of a hash key, and only a scan that reached its end created one. A Query with `Limit` therefore read the store every time,
and two sort key conditions on one hash key replaced each other's list. A listed range was also used only if all its values were cached, and was copied whole for `Limit` 1.

## Options

| Option | Outcome |
| --- | --- |
| Read and cache the whole hash key at its first Query | Rejected. A cold `Limit` 1 would read 150 KB of an inventory, and a long hash key has no list at all. |
| Cache the passed part, in one range for each hash key | Rejected. The first items and the last items of one hash key would replace each other. |
| **Cache the passed part, in up to 8 ranges for each hash key** | Chosen. |

A scan now visits the listed start of its range, value by value, and reads the store only from the first key that the list does not cover. The prefetch starts
there too. So the head of a queue is not passed again after each deletion, for as long as its list stays cached.

## Measured

`queries.py`, with release builds in turn, on three busy cores. A cell has the median in ms of each run. The CPU includes the idle work of three nodes.

| Shape | Before | After | Servers' CPU us for a query, before; after |
| --- | --- | --- | --- |
| Whole inventory | 1.19, 1.44, 1.84 | 1.32, 1.47, 1.82 | 2025, 2390, 2635; 2610, 2365, 2835 |
| Limit 10 | 0.74, 0.79, 0.93 | 0.61, 0.68, 0.75 | 695, 590, 690; 505, 475, 650 |
| Limit 10 in reverse | 0.72, 0.74, 0.84 | 0.62, 0.81, 0.76 | 535, 565, 605; 495, 485, 630 |
| Two conditions in turn | 0.84, 1.21, 0.98 | 0.63, 0.91, 0.67 | 605, 795, 685; 457, 447, 600 |

## Cost

A page that ends at its limit is now copied into the cache, as a whole listing is, also if nobody reads it again. The probation queue evicts it first.

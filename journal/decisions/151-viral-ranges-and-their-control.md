# What the other players notice of a viral range

Between three two-core machines, the other players' p99 was 40-56 ms while a key went viral at 10,000 requests/s. It was as high
before the key went viral.

## The rate was the cause

Three such clusters had closed-loop peaks of 12,200-15,000 requests/s, so that rate was 67-82% of the peak. Their network is a
tunnel on the nodes' own cores. One of them, with `purlane` alone and a bare TCP echo between two of its nodes (steps of 7 s):

| Requests/s | p99 of PutItem, ms | p99 of the echo, ms | Idle CPU |
| --- | --- | --- | --- |
| 2,500 | 14 | 3-4 | 46% |
| 5,000 | 23 | 4-8 | 32-41% |
| 7,500 | 31 | 17 | 23-29% |
| 10,000 | 39 | 17-19 | 17-22% |

A write needs two and a half round trips, so no change to splits or migrations could meet a limit of 16 ms at that rate.
`hot_range.py --traffic steady` is now the control. With runs of 20 s, the slowest kind of item operation had these p99:

| Cluster and rate | Viral, ms | Control, ms |
| --- | --- | --- |
| First, 2,500 | 15.4, 14.5 | 14.8 |
| Second, 2,500 | 25 | 20 |
| Second, 5,000 | 35 | 34 |
| Third, 2,500 | 22, 27, 22 | 24 |

I expected nodes with four cores to carry a higher rate in limit. They did not: the host took up to 32% of one node's CPU, and
their control was out of limit even at 2,500. In the final runs of 60 s, in `docs/reference/performance.md`, the p99 follows that stolen time and
not the viral key. Five of six viral runs and all six controls missed 16 ms, so those runs do not show the target to be met.

On loopback, the result follows the other load of the machine. Three nodes on three quiet cores had a p99 of 5.4 ms over 60 s at
10,000 requests/s. At a load average of 34-49 and on the shared disk, five nodes on those cores had 18, 30 and 22 ms at 5,000, and their
controls 13, 12 and 39. At 2,500 they had 27 and 17 ms, and one control 8. On tmpfs, once the load average had fallen to 13-26,
they had 7.5, 6.7 and 7.4 ms at 5,000, and the control 7.4. A cost on a disk is not ruled out: at
its peak the viral key also raises the item writes by about a third.

Entry 150 has the changes that came out of these traces.

## Skew and the hot item

One skewed run in three had been 22% slower. Nine alternating runs on one cluster gave 9,725, 9,831, 9,686, 9,598 and 10,377
commits/s without skew, and 9,762, 9,733, 10,355 and 9,417 with it. Single seconds ranged from 6,700 to 12,500 either way. The node
that led the item spent 3-5 s of each run in turns of over 4 ms, and the others under 1.6 s, so the rate is that of one thread on one
virtual machine. The slow run did not recur in 15 runs, and its cause is not proven. Time taken by that machine's host would explain it.

## Merging after many ranges

`scripts/measure/viral_ranges.py` showed leaves merging slowly. A small idle leaf moved to its left neighbour's group, but that
neighbour moved on before they merged, so the boundaries only shifted. The test of 60 viral keys, with a merge delay of 20 s:

| Rule | Mean leaves | Idle seconds until one leaf | Migrations in all |
| --- | --- | --- | --- |
| Before (three seeds) | 277, 277, 260 | 511, 651, 486 | 1,300, 1,528, 1,252 |
| A merged leaf inherits its parents' cold time (one seed) | 275 | 751 | |
| A leaf stays while its right neighbour has just arrived (one seed) | 245 | 356 | 1,095 |
| **Both** (8cf5e09) | 234, 236, 232 | 291, 336, 296 | 1,098, 1,156, 1,094 |

On real processes the gain is small, because each range leaves 8 MB that is too large to move: 274 leaves after 60 ranges against
290, and 52 against 56 after seven idle minutes. Two earlier runs of that script at the lowest priority on saturated cores had
12,000-17,000 errors, in one of them nearly all `ThrottlingException`, with turns of up to 250 ms. The run on its own cores had none.

# A backup's coordinator staggers its calls to the groups

## Problem

One shard calls every group: for a timestamp in each second without a pause, three times in each round, and ten times a second for each running task. By calculation, a base scan of 14,000 groups is 140,000 polls a second,
and each of the other steps starts 14,000 calls in one turn of a shard that also serves requests.

## Options

| Option | Result |
| --- | --- |
| Collect the answers through a tree of processes | Not built. It is the only way to pause over 2,048 groups in time, but a pause needs every leader to answer twice within 25 ms, which so many leaders rarely do. The [bounds of a point](720-proven-bounds-for-restore-points.md) need no pause. |
| Limit the calls in flight | Groups without a quorum would fill the limit and delay all others. |
| **Start 32 calls in a millisecond, and space the polls by the number of groups** | Chosen. A cluster with up to 32 groups starts its calls as before. |

The bounds of a point use the earliest request and the latest answer, so staggering widens them by up to 0.44 s at 14,000 groups, and leaves their proof as it is. No cluster of that size was run.

# Bulk writes wait for followers

## Problem

A commit needs only the faster follower, so a bulk load runs ahead of a slow one. Its leader spills the missing entries, and sends a snapshot once it cannot. A machine at a third of the usual speed would end a fill of
3.5 GB for each group several GB behind. Beside the foreground it then gains only 2 MB/s, and the loss of a zone stops each of its groups until it has caught up.

## Decision

While no foreground is active, a leader refuses batch writes if a voter is 32 to 128 MB behind, is more than a second behind, and has accepted an entry in the last 10 s. It also lifts the limit on that voter's catch-up,
which follows the write rate and would otherwise fall to 2 MB/s with the first refusal.

| Rule | Reason |
| --- | --- |
| No wait beyond 128 MB | A member that returns from an outage must not stop a load for its whole catch-up. |
| One second in five admits writes | A member below a fifth of the load's rate then leaves the range, and delays nothing more. The first version restarted that count with each wait. In a test, a very slow follower then held the load to 12%. |
| Not beside the foreground | An application's small batches must not fail for a lag that its other writes cause. A load is then limited by the [budget](../../docs/internals/background-work.md) anyway. |

## Results

Eighteen nodes with 256 MB shared three cores of a busy machine, and one of them ran for 1 ms in every 31. Each column is one run, with a deadline of 80 s for 3 GB. Both were verified.

| | 7cf37bb3 | With the wait |
| --- | --- | --- |
| Snapshots during the fill | 1 | 0 |
| Most spilled entries on all nodes, MB | 156 | 130 |
| Items written | 93.6% | 99.98% |

The last row depends on the machine's other load, and is no gain of this change. In the replicas' own test, a follower at a third of the offered rate ends under 160 entries behind, instead of about 2,000.

## Cost

Without a deadline, a load takes as long as the slowest follower needs, up to five times its former time.

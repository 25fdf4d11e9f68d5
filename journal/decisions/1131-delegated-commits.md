# Delegated commits for a hot item with a feed

## Problem

Since the fix of [bug 602](../bugs/7602-update-passes-an-acknowledged-transaction.md), updates do not share an item of a table with an index or a stream. A transaction holds such an item from its prepare
until its commit arrives, so a hot one takes one transaction for each replicated round. `hot-item --stream keys-only` fell from about 70,000 item writes/s to 2,800 ([entry 1100](1100-what-the-fixes-of-format-10-cost.md)).

## Options

| Option | Result |
| --- | --- |
| Share the item as ordered puts do, and apply the commits in the order of their votes | Not built. An acknowledged transaction would wait for the groups of an earlier one, which breaks P6. |
| The last participant decides, and commits in the entry of its prepare | Chosen |
| In addition, a delegated prepare passes earlier ones in the queue | 28,418 and 28,016 item writes/s against 30,433, with a p99 of 360 to 424 ms against 46. Removed. |

## The design

A queued prepare asks its coordinator for a delegation. The coordinator answers once every other key, including the ledger key, has voted yes.
The attempt's outcome then depends only on that prepare, so its leader applies the keys as soon as it has logged their intents, and leaves the usual markers. The item is free again within the same call.
No item is shared, so each write is evaluated on the exact item, in the order of the commit timestamps. Puts and updates that do not commute gain too.

Only two parties abort an attempt whose keys are all prepared:

- A recoverer does so after a probe that has found no intent. That probe fences the key, so the delegated prepare can no longer execute.
- A coordinator that has lost a vote proposes an abort and revokes its intents. After a delegation it does neither. It probes the delegated keys, and proposes what a recoverer would.
  One that has lost a vote first never delegates.

## Measurements

Three nodes with keys had six cores of a 32-core EPYC VM whose other cores and disk were busy, with their data in memory, in builds without link-time optimization.
Each figure is 5 or 6 s of `hot-item --stream keys-only --players 1500 --concurrency 512` on a new cluster. The first row alternated with each of the next two.

| Build | Item writes/s | p99, ms |
| --- | --- | --- |
| Before | 3,369; 4,743; 4,200; 4,340 | 264 to 373 |
| Every queued prepare asks | 30,125; 31,856; 26,329 | 45 to 48 |
| **Only one behind four others asks** | 22,690; 30,102; 20,584 | 45 to 63 |
| Without a stream, once | 78,245 | 20 |

The last two builds did not alternate with each other, so the cost of the threshold is uncertain. In a run of 36 s with three kills and three pauses, no call failed, and the verification found every update once.

With a round trip of 2 ms and 256 clients, one run of `hot_item.py --stream keys-only` made 1,759 commits/s, and 1,675 with skewed clocks. `--variant mixed` made 1,854 and 2,782. All four were verified.
The entry of bug 602 has 147 for a development build on other cores, and 16,468 before its fix, so most of that loss remains between machines.

## Cost

A delegated attempt cannot be revoked. If the hot item's group loses its quorum, the other items of the attempts in its queue stay locked until it is back, which widens [bug 20](../bugs/7020-dead-group-blocks-others.md).
P6 still holds, since that group is one of the transaction's own. The threshold keeps ordinary contention out of this case, and tables without a feed never delegate.
The two messages need format version 10, so a cluster has the old rate until its upgrade is finalized.

## What stands in the way

The nodes kept only 3.5 of their six cores busy. A prepare that reaches the head of the queue before its delegation still holds the item for a round, and so does a debit of a popular player, which is not its transaction's last key.
The second probably is the limit: the busiest of 1,500 players has about a twentieth of the transactions, and letting delegated prepares pass gained nothing.

## Tests

`partition/tests/partition/delegation.rs` and `router/tests/scripted/delegation.rs`. The simulator has a threshold of 0 or 1, and 150 seeds had 3,309 delegated commits.

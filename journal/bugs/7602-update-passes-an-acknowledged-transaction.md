# Bugs 602 and 603: an update passed an acknowledged transaction

**Found by** the independent test of answers to clients, with one client and no fault. A transaction set `paid`, and after its acknowledgment UpdateItem set `shipped` through another node.
For 125 of 1,000 items the stream had `shipped` first, with an image that never existed, and the index showed that image too. For the same reason 54 of 300 valid updates were refused for an index key,
52 of 300 invalid ones applied, and a rejection returned an item without the transaction. The test of suspected causes added a case without any feed: 8 of 60 valid transactions were refused for their size.

**Cause.** A transaction is acknowledged after its prepares, and its commit reaches the item up to 10 ms later. Meanwhile the escrow admits any update that commutes with it.
The escrow proves only that the conditions hold and that the final item is the same in every order. That was enough while nothing could see the states in between.
Feeds show those states, an index validates them, and the limit of 4 MB for a transaction's updated items measures them.

**Fix.**

- While its table has an index or a stream that has not ended, an update waits for any intent that can change its item (`Group::can_share_item`). That includes sums.
  Condition checks still share an item with each other and with one update, since they make no record.
- A prepare waits for the intents of its updated items if their outcomes can decide the size limit. The escrow's bound on their growth also catches the opposite error, an oversized transaction that was accepted.
- The exceptions for commuting updates left P13, P15 and P16.

The rejection with a stale item needs no change of its own. An action that shares an item could fail only for an index key, and such an action now sees the exact item.

**Options that were not built.**

| Option | Why not |
| --- | --- |
| Keep sums shared, with a note in the manual | A consumer that stores new images would still keep a wrong balance for ever. |
| Acknowledge a transaction only after its commits | It doubles the latency of every transaction on such a table, and a repeated token is answered from the verdict, before the commits. Concurrent sums would still make images that are no state of the serial order. |
| Share the item as ordered puts do, and apply the commits in the order of their votes | It would keep most of the rate. But an acknowledged transaction's commit would then wait for another transaction's outcome, and so for groups that P6 does not name. |

**Cost.** A hot item of a table with an index or a stream takes one transaction for each replicated round, like updates that do not commute. Other tables are not affected.
These are single runs of 6 s with development builds, on four cores of an overloaded machine:

| Workload | Before | After |
| --- | --- | --- |
| `hot_item.py --stream keys-only`, 2 ms round trip, 256 clients | 16,468 commits/s | **147 commits/s**, with a median of 1.8 s and no error |
| `hot_item.py` without a stream | 19,854 commits/s | 18,164 commits/s |
| `purlane` with 2,000 players, an index and a stream, closed loop | 4,696 item writes/s | 5,190 item writes/s |

[Alternating runs of release builds](../decisions/1100-what-the-fixes-of-format-10-cost.md) agree. [Delegated commits](../decisions/1131-delegated-commits.md) later regained a part of the first row's rate, without the drawback of the third option.

**Left as it is.** On a table without feeds, the `ConsumedCapacity` of a plain update that shares an item is computed from the stored item, without the prepared updates.

**Tests.** `partition/tests/partition/write_order.rs`, with the planted bugs `feed-allows-shared-updates` and `size-limit-ignores-prepared-updates`.

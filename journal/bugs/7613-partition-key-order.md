# Bug 613: a partition key's records were not in the order of its writes

**Found by** the independent test of answers to clients, with no fault. In a stream with `--shard-by-partition-key`, a transaction put an order's header, and after its acknowledgment PutItem added a line through another node.
For 86 of 400 keys the line had the earlier record.

**Cause.** A record gets its position when its change is applied, and a transaction is acknowledged before that. A write waited only for the intents of its own item.
Reading the code showed a second cause. A large partition key spans groups, each of which takes positions from its own clock, so even two plain writes could be reversed.

**Fix.** On such a table, a write or a prepare first waits for the intents that its partition key had when it arrived. If the key spans groups, the leader also asks the other owners to do so, and advances its clock to theirs.
[streams.md](../../docs/internals/streams.md#the-order-of-a-hash-key) has the steps. The request `AwaitIntents` is new in format version 10, so until an upgrade is finalized a leader orders only its own part of a key.

**Options that were not built.**

| Option | Why not |
| --- | --- |
| Acknowledge a transaction only after its commits, as the report suggests | It leaves the clocks, and the repetitions of a token that are answered from the verdict. |
| Let the gateway ask the owners before it sends the write | Its map can lack the stream, and its routes can lack the split. Only the leader is sure of both. |
| Let a commit wait for the earlier intents of its partition key | A committed transaction cannot be wounded, so it can deadlock with a younger one that waits for its item. |
| Reuse `AwaitDelivery`, which needs no new format | A transaction with items in two groups would wait for its own intents. |

**Cost**, only for tables with that setting and a sort key. A write waits for the pending transactions of its partition key, usually for one round trip to their coordinators.
A write to a key that spans groups takes a further confirmed read of each other group, and is refused while one of them is unavailable.

**Tests.** `partition/tests/partition/write_order.rs` and the checks of [bug 697](7697-no-check-of-real-time-order.md), with three planted bugs whose names start with `write-` and end with `-hash-key` or `-owner`.

# A lost group is recovered in place

## Problem

Two lost disks end the groups that they share, which hold a few GB. The remedies were a restore or a salvage of the whole cluster.

## Why a forced configuration is not enough

The survivor can lack entries on which other groups have acted.

| It has missed | Effect without further steps | Step |
| --- | --- | --- |
| A seal, or the creation of a root and all that followed | Two owners | Every group lists its leaves and departures, and the highest generation wins. |
| A reservation or chunks, while the source has sealed | The source takes "no such migration" for success, and deletes the only copy. | The source takes the range back. It still has the items, and the handoff has the intents. |
| An activation, after which the source has deleted its copy | No owner, and a loop of redirects | The group creates a leaf with whatever it has staged, and reports the range. |
| Splits and merges | Gateways keep routes with higher generations than any that the group will publish. | Its leaves continue at the next multiple of 2^32. |
| Fences and timestamps | An aborted attempt prepares again. | The attempt floor and the high-water mark rise above the clocks of all groups. |
| Changes that the backup has archived | The archive has writes that the tables lack. | The change log skips past any position that it can have reported, and counts a gap. |
| Items, index entries or queued changes | An index differs from its table. | The command rebuilds all indexes. A group keeps queued changes of ranges that have left it, so its ranges do not tell which ones are affected. |
| Versions of the map, for the controller | Table ids are used twice, and groups refuse a map with a lower drop version. | It takes the nodes' newest map, and skips ids and versions. |

## Choices

- **The survivor's uncommitted entries are kept.** The lost leader can have acknowledged them. If the survivor was a deposed leader they can also be entries that never committed, so its generations prove nothing against an intact group.
  The first design compared generations alone, and would have let an uncommitted split take a range from its real owner.
- **All lost groups are recovered together.** Two machines share several groups, and each settles with all others. Recovering one at a time would wait forever. Settling groups therefore answer each other, and rank claims in a way that gives the same owner in any order.
- **A recovered group undoes all its own seals first,** instead of finding out which ones can still finish. The claims then show the destinations that have activated, and the others discard their copies.
- **Transactions are left to ordinary recovery.** It aborts what it cannot prove. The report lists those that any group still had intents of. One that had ended everywhere else leaves no list of keys, so the report gives the ranges instead. It gives no time ([bug 474](../bugs/7474-loss-report-has-a-late-time.md), [bug 475](../bugs/7475-loss-report-follows-a-fast-clock.md)).
- **Old members are fenced by `remove-node`,** because data nodes take no replies or migrations from a removed node. Two removed nodes can still elect each other, so the survivor answers any of their messages with its state, and they destroy a replica of an earlier era.
  The first version relied on a removed node learning of its removal. It never does if the lost nodes are also a majority of the old controller, whose map then has another history.
  Their map also made a lone survivor take itself for an old copy of a one-node cluster, and refuse requests. The skipped versions now tell the two apart.

## Not built

- A group without any intact replica could restart empty, with all its ranges reported. Until then it blocks the recovery of the others.
- The controller still has three replicas.

## Measurement

Nine one-shard nodes in three zones had 230 MB of items and a backup, under 800 requests/s. Two were killed and emptied, which ended the controller and four data groups. A script followed the manual from 2 s later. `recover-group` took 0.7 s,
and the groups served 3.6 s after the loss and were fully replicated after 13 s. None of 522 writes to another group failed, and the slowest took 20 ms. The backup reported a gap of 6 s. This ran once.

## Tests

The simulator's seeds from 2,000,000,000 on, `crates/node/tests/cluster/lost_groups.rs` and `crates/coppicedb/tests/process/lost_quorum.rs`. Four planted bugs name them.
Thirty seeds did not catch `recovery-ignores-lost-handoff`, because a range that is lost needlessly is still reported. It therefore has a directed test.

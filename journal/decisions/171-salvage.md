# A group that has lost two replicas

## Problem

Nothing brought such a group back. `remove-node` accepted both removals without a word, the group stayed unavailable, and a
removed node that started again was told to empty its directory, although its vote would have restored the quorum.

The controller is no special case. On three nodes every group is lost together, and keeping data groups off its nodes on a larger
cluster would not make its own loss less likely.

## Why the group is not resumed in place

Forcing the last replica to be the only voter is easy. But it can lack committed entries, normally those of the last 100 ms,
and other groups have acted on them. These cases follow from the code; none was built.

| Lost entry | Effect outside the group |
| --- | --- |
| The seal of a migration | Two groups own the range, and a stale route reads old data of a healthy group. |
| A staged chunk | The destination's activation panics on the missing chunk. |
| The reservation | The destination takes the migration for finished, and the healthy source deletes the only copy. |
| A ledger intent | Recovery aborts a transaction that other healthy groups have committed. |
| Splits and migrations | Generations repeat, so gateways' cached routes win over true ones. |
| A version of the controller | Table ids and group ids are assigned twice. |

Refusing unless nothing was in flight would refuse every cluster that was under load. Repairing all six needs a second, rarely run
protocol in the partition logic.

## Decision

`coppice salvage` opens the directories of stopped nodes, applies each replica's whole log in memory, and copies the tables to a new
cluster. It changes no replica, so it cannot harm a healthy group and can be repeated. Each range comes from the copy with the
highest generation. Intents are not resolved, since a lagging replica would leave transactions partial anyway.

The price is a copy of all data, with the directories on one machine. That suits tens of nodes, not a thousand. One run on shared
cores and tmpfs copied 304,060 items of `purlane` (579 MB in 469 leaves) from one of three directories in 8.5 s, and the benchmark's
verification passed on the new cluster.

`test_salvage_takes_each_range_from_its_latest_owner` salvages at 200 moments of a migration. It found that the first version took a
table whose only range had migrated to a missing group for an empty one.

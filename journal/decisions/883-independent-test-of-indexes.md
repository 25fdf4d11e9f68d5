# 883: An independent test of indexes and time to live

**Problem.** P13 to P15 were new, and only their author had tested them. Every test here ran separate processes through the HTTP API and the command line, with proxies between the nodes.

| Test | Result |
| --- | --- |
| Eight clients each own a hash key, and compare a consistent or snapshot read of a global, a local and a newly backfilled index with their model after each write. Others trade and read snapshot pages. Leaves of the table and of the indexes split and migrate, and one index is deleted or rebuilt every few seconds. Nodes are killed, paused, cut off in either direction, rebooted, emptied and rolled back. | No violation in about 7,600 consistent reads and 3,000 snapshot pages, on three nodes and on five with clocks up to 50 s apart. A third run on the native store passed too. Without `ConsistentRead`, 743 of 970 reads differed, so the check detects a stale entry. |
| After those runs, restores of every ninth second, and a salvage of a cluster that was killed just after it began a backfill | Each index equals its table when the table appears. |
| 1,500 paged queries with every operator, over keys of two attributes with zero bytes, `0xff` bytes, extreme numbers and the longest values | Each equals the model, in order. |
| Paged Scans of a table and an index beside other traffic, which makes the later pages small | Each item once, also in segments and snapshot pages. |
| Time to live on leaders: renewals by puts, updates and transactions around the expiry, disabling and a change of the attribute, under the same kinds of fault, once with a clock 23 days ahead | No live item was deleted, none after disabling, and no expired item or entry stayed. |
| Two transactions that put the same two items, with their commits delayed on different links | A snapshot page showed half a trade: [bug 471](../bugs/7471-superseded-put-in-a-snapshot-page.md). The script passes after the fix. |

## How bug 471 was found

The random runs had such transactions and did not show it. It came from two rules that are each sound: an unchanged entry appends nothing, and a later put supersedes an earlier one. The snapshot's check assumes that every
change after the watermark raises a version, and together they make one that does not. It needs a transaction that has waited at one item, and two commits that each reach only one of their groups.

**A wrong first result.** The first script failed ten times of ten, and so did its control. The transaction that was meant to go first had gone last, which made the mixed page a true state.
That transaction now has a condition that excludes this order, and the script requires both acknowledgments before it reads. Without the control, a correct server would have been reported.

**Not tested.** A full disk or a full queue under an index, and clusters of over five nodes.

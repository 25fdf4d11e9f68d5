# Windows for hot items

## The problem

An item whose updates do not commute serves one transaction for each round between a prepare and its commit. With more clients than it serves in 2.5 s, its rate fell to a tenth ([bug 665](../bugs/7665-hot-item-collapses.md)).

## Options

| Option | Verdict |
| --- | --- |
| Only refuse at the leader, at once | Kept as a second limit, because the least windows of 1,000 gateways are 4,000 prepares. Alone, each refusal would cost the intents of the token and of the other items, and their release. That was not measured. |
| Shrink the group's window by the wait | Not built. The group's other items would wait behind the hot one. |
| Return the group's credit while a prepare waits | Not built. It frees the other items, but starts even more transactions. |
| **A window for the item at each gateway** | Chosen. It needs no new message: a leader already reports how long a request has waited. |

That report does not name the item. The gateway therefore counts its prepares for each item of a slow one, at most every 100 ms, and opens a window for those with at least four.

**A wrong guess.** The item's queue first served its newest request once the oldest had waited for 2 s, as the other queues do. Closed-loop clients whose transactions needed 2 s then got 2,810 refusals beside 11,863 commits, against none before the change.
A client that was served returned at once and passed the others again. In the order of arrival there are no refusals.

## Measurements

Three nodes with two shards each shared three cores of a busy 32-core VM, and the generator had a fourth. The run without the fix had those four cores in common. Each row is one run of `coppice bench hot-item --variant non-commuting` for 25 s, beside a light game on another table.

| | Connections | Median commits/s; with 256 connections | Fences | The other table: failed calls; median p99 |
| --- | --- | --- | --- | --- |
| Before | 9,000 | 37; 413 | 107,366 | 90; 3,146 ms |
| After | 9,000 | 575; 517 | 185 | 0; 16 ms |
| After | 2,048 | 642; 731 | 700 | 0; 10 ms |

With 2,048 connections a transaction waited for about 3.2 s, so 5,711 tries were refused. No call failed after its retries.

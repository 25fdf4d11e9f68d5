# The memory of commits

## Problem

A commit cannot be refused, and it logged one copy of each item for each index. One transaction of 2 KB took 917 MiB on a node with `--memory 512MB` ([bug 661](../bugs/7661-small-transaction-exceeds-the-memory.md)).

## Options

| Option | Verdict |
| --- | --- |
| Count the copies at the prepare | Chosen, but not enough. It limits the number of transactions, and the first one must always pass. |
| Let a commit wait between its keys | Chosen, but not enough. One key still has up to 26 MB in one entry, which is in memory about five times, and holds a link of 100 Mbit/s for 2 s. |
| **Store the item once, and project it when a queue is read** | Chosen. An entry then has the item about twice, plus its stream's images. |
| Free a shared item once all queues have passed its sequence | Not built. One undeliverable record would keep every later item. Each item lists its queues instead. |
| Share every item | Not built. A backlog of small records would be drained by thousands of point reads on the core thread. Below 16 KB, a change has at most 400 KB of entries. |

## Where the wait is

The wait is not in the commit. The leader's store reports a full batch while its unapplied writes exceed their limit, and every writer already checks that. A new kind of request is therefore limited without knowing it.
The wait starts one batch above the size at which client writes are refused, so commits go first. It depends only on the group's own quorum, so two groups that deliver to each other cannot deadlock.

The limit of 16 MB for each group did not follow `--memory`: four groups could have 64 MB, several times over, on a shard with 80 MB. The groups of a shard now share a 16th of its memory. Each keeps an equal part, so one whose quorum is slow delays no other.
With 2 GB or more for a shard and up to eight groups, that limit is never reached.

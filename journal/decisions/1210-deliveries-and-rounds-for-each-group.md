# Deliveries and rounds for each group

## The problem

One group without a quorum delayed the index entries of all others, and stopped every stream ([bug 663](../bugs/7663-unavailable-group-delays-healthy-index-keys.md)).
A batch waited for all its owners, and a round of marks for all groups. Nothing limited the memory of all queues together.

## Deliveries

| Option | Verdict |
| --- | --- |
| Skip the owners that are known to lack a quorum | Not built. A slow or full owner has its quorum. |
| Keep the values of a slow owner in memory | Not built. They grow to the 256 MiB of each queue. |
| Rewrite a record without its applied values | Not built. It needs a new request, and logs a page of a backfill again and again. |
| Drop what an owner has no room for, and read it again | Chosen. It changes no format, and a stalled queue holds no value beside its probes. |

An owner gets more only while it holds no more than is free, so no number of groups has to be guessed.

| | Before | After |
| --- | --- | --- |
| Lag of a healthy key after 37 s of an outage, at 2 MB/s | 20.1 s | 0.01 s |
| Backlog at that time | 48 MB | 7.8 MB |
| Calls in flight on three nodes, with 2,400 indexes and no client | 10,403 | 166 |
| Their cores | 0.87 | 0.22 |

Each figure is from one run on a shared machine. Three versions were wrong, and the first two failed a test:

- New values went ahead of an owner's backlog. Under overload they took half of its window, and the oldest records, which hold back the watermarks, moved slowly.
- A change with two values forgot its applied one when memory was short. Each repeated read then sent the same value, for ever. The first record of such a read is now always tracked.
- A failure moved the next read back to the failed record. A key that always fails at once would have blocked all later ones, so failed records wait for the end of the pass.

## Rounds

A table needs only the groups that have its keys, or still have its changes in a queue. The coordinator must prove that without the silent group.

| Option | Verdict |
| --- | --- |
| Remember each table's groups from the last full round | Not built. The coordinator is often among the failed nodes, and its successor knows nothing. |
| Each mark lists its ranges | Not built. That is 100,000 ranges in each round at 6 TB. |
| Each mark has a digest for each table, whose sum shows an exact cover | Chosen. It takes 16 bytes, and is requested only while a group is late. |

A range's earlier owner can still have its changes, so a group stores each source until `delivered` has passed it. With only one sequence for all sources, as before, the first migration during an outage would have stopped the table again.
The simulator's random seeds reach these rounds: without the two checks, 3 of 60 seeds failed, with a half transaction, a stale read and a wrong stream.

Rounds overlap, because each holds by itself. They overlap only for the last tenth of their marks, or a saturated coordinator would queue eight of them.
Two rounds instead of three would need each group to tell when its earlier intents were delivered. That was not built: every migration in flight would bring the third round back, and a large cluster nearly always has one.

## Local indexes

A read must know whether a queue of up to 256 MiB has a record of its hash key. An exact set grows with the backlog, and a Bloom filter fills up.
The records that stay belong to a few leaves, which are intervals of hashes, so 4,096 counters by the first bits of the hash exclude nearly all other keys.

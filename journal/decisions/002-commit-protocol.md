# The commit protocol, and where its state lives

## Problem

A trade touches 2-8 items in different groups. Between machines a round trip is 2-2.5 ms, and the DynamoDB paper's
protocol has about four replicated rounds before the acknowledgment. The p99 limit is 25 ms.

## Options

These were compared by counting rounds and log bytes, not by building each.

| Option | Replicated rounds before the answer | Rounds for which an item is locked | Why not |
| --- | --- | --- | --- |
| The paper: ledger, prepare, ledger, commit | 4 | 3 | Latency |
| Staging record, committed before the data keys | 1 | 2 | Doubles the lock time, and the record must outlive every intent, which needs its own clean-up round |
| **Data keys commit first and keep a marker; the ledger commits last** | 1 | 1 | Chosen |

With the chosen order, a committed token proves that no intent is left. The token can therefore expire by time alone.

## Decisions that followed

**Only the leader runs transaction logic.** All state is key-value pairs, and the leader's maps are derived from them at
election. The alternative was one state machine applied on all replicas plus a speculative copy on the leader. That
costs three evaluations, two copies of every retry record, and a clone at each election.

**No version in the item.** The first plan had a leaf id and a log index in each item's header, for read transactions.
A table of 8,192 change counts in the leader's memory does the job if both rounds meet the same leader. It covers absent
items, and lets the first round skip the quorum, because the second round confirms the same term.

**A put is logged once.** The prepare stages the item, and the commit is a `Move` effect of a few bytes. An update logs
its expression at prepare and its result at commit. That also makes escrow intents ordinary intents.

**Retry records are a sequence, not a map.** Keyed by request id they would need a delete each, and a store lookup for
each write. Keyed by sequence number they expire by one range delete, and the leader looks them up in a hash index. A
new leader would have to read up to 10 minutes of records to rebuild that index, so the index is logged in blocks of
1,024 eight-byte hashes. The price is that a migration reads all of the group's records to find its own.

**The attempt floor is per group, not per leaf.** It is at least five minutes behind the clock, so the coarser bound
refuses nothing that matters, and splits and merges need not carry it.

**The hybrid clock reads the wall clock once.** It then advances with monotonic time, and jumps to any later clock that
it hears. The logged high-water mark runs one second ahead, so it costs one small record a second.

## A hole found while writing it

Deleting a table that takes part in an undecided transaction can break atomicity for the other tables: a probe of the
deleted key cannot tell "never prepared" from "prepared and thrown away". So a group serves probes and commits for a
table in deletion, and reports the deletion done only when it has no intent on it. After that, "never prepared" is true.

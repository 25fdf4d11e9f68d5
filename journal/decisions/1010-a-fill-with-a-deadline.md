# A fill with a deadline

## Problem

Every generator has batches for every group, so no share of a fill ends before the slowest group has taken all its items. On 24 machines, the last share ended after 1.4 to 1.5 times the median
([entry 950](950-density-on-the-native-store.md)), and the slowest of 1,000 machines is slower still. A generator that restarted also repeated everything after its oldest postponed batch.

## What a slow machine does

Eighteen nodes shared three cores, and one of them ran for 1-2 ms in every 30. In three fills, it was found degraded after 60 s or only after the fill: while all nodes are saturated, its delays are within the margin.
It led its group for 30 s, for 60 s and throughout. It gets no less data than the others, because leaves move by load only after up to a minute.

## Options

| Option | Result |
| --- | --- |
| Idle generators take parts of a slow generator's share | Not built. While one group is slow, no generator is idle. The same holds for a verification, whose Queries all queue at the slowest leader. |
| A leader whose store stays behind hands off its groups | Not built. The slow node would then fall behind in three groups instead of two ([entry 1011](1011-bulk-writes-wait-for-followers.md)). Among 1,000 groups, some also have two slow members. |
| **The fill ends at a given time** | Its length no longer depends on any machine. Slow groups hold less, which shortens the verification too. |

## Decision

With `--fill-deadline`, a fill writes all accounts, and then its slots in 32 tiers of popularity. At the deadline it waits until no write can apply, and reads only the slots whose writes had an unknown outcome.
Its digest thus has every acknowledged item and requires the other slots to be empty, so the verification is as strict as before. A fill that another process has begun reads all its unacknowledged slots.

A run does not refill those slots, or all its new items would go to the slowest groups. Its writes choose existing items, so their rate is unchanged. Reads of missing items are cheaper: by Zipf(0.9), the coldest 5% of 20 million players get 0.6% of them.

The checkpoint also has a bitmap of the acknowledged batches, which takes 14 KB for 4 GB. A fill that continues writes only the others.

## Result

With the slow node and a deadline of 80 s, all six generators had ended after 80 s with 93.6% of 3 GB, and the tables were verified after a run. That is one run, on a busy machine.

On 500 two-core machines, all shares ended between 809 and 828 s, and no generator restarted. They had written 99.8% of 1.5 billion items. The nodes' CPU use was steady for about 470 s, and then fell to a third,
so **two fifths of the time went to the slowest groups**. An earlier deadline would have cost little data. Four machines still filled their disks while a snapshot arrived beside its old store, and one installed 38 snapshots ([bug 520](../bugs/7520-empty-groups-return-to-a-full-node.md)).

## What else grows with 1,000 generators

These figures are calculated.

| Subject | Size |
| --- | --- |
| A generator's memory for 2 million slots | 112 MB, and 32 MB more during the fill. `--write-ahead` doubles the former. |
| A gateway's window for a group starts at four items, and pauses after a slow reply | A batch of 25 can be refused in part for its wait alone. A batch of accounts repeated all its items then, and now repeats only the unprocessed ones. |
| The load test renewed each claim every 15 s | Those 67 writes/s were foreground for one leader, which then shed its batch writes. It now renews them every 100 s. |
| Groups | None is added below a mean of 4 GiB, so up to 27,000 players for each machine cause no new group. |

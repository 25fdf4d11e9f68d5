# A failover leaks the tombstones of an index

**Found by** the independent tests of indexes and of the design.

**Symptom.** After a rolling restart, the index of an empty table kept an `ItemCount` of 10,000 until a Scan read it. An empty table itself kept one of 3,352. An idle stream grew by 27 bytes/s, with a projected size of 0.

## Tombstones

**Cause.** The list of tombstones was only in the leader's memory, and one that did not fit was forgotten too.

**Fix.** A new leader scans the keys of its indexes once, from 10 s after its election on. A tombstone that does not fit the list schedules another scan for the time when it is due.
The lists of a group could therefore get one limit, 1/32 of the shard's memory, which the item cache gives up ([bug 664](7664-memory-outside-the-budget.md)).
A stored list was rejected, because it would add a write and a deletion to every removed entry, and would not find the tombstones that have already leaked.

**Tests.** `test_tombstone_is_purged_after_a_failover`, which was expected to fail, and `test_tombstones_beyond_the_memory_of_the_list_are_purged_once_they_are_due`.

**Cost.** Each new leader reads its index leaves once, at up to 2.5 MB/s under the background budget. A gigabyte thus takes at least seven minutes.

## Item counts

**Cause.** A leaf saves its usage every 5 s or 1 MB, and a new leader took the saved value as exact. The errors of several failovers added up.

**Fix.** From 10 s after its election on, a leader counts its leaves of up to 8 MB again, 8 MB every 5 s. A larger leaf is counted at its next split, or once it is that small.
It keeps its error, at most 1/64 of the split size for each failover, if it migrates before that. A small leaf did so too until [bug 813](7813-migration-cancels-a-recount.md) was fixed.

The first version counted at once. Its scan then repaired a damaged value before the scrubber of `test_logged_write_replaces_a_value_that_is_damaged_on_every_replica` looked for it, and it competed with the requests that had waited for the election.

**Test.** `test_new_leader_counts_the_changes_that_its_predecessor_had_not_saved`.

## Idle streams

The growth is that of the samples, which expire with the retention period, so it ends at 2.3 MB for each day of retention. The projected size now includes it (`test_idle_stream_reports_the_growth_of_its_samples`).
With a stream archive it covers only the local retention, although the samples stay for the whole period. Fewer samples were rejected, because a consumer that is behind buffers the records between two of them.

# A small transaction on a table with many indexes exceeded the memory

**Found by** two independent tests, of the seams between features and of suspected faults. It is a case of [bug 560](7560-index-entries-exceed-the-memory.md).

**Symptom.** One transaction of 2 KB gives ten large items the key of 20 indexes that project whole items. With `--memory 512MB`, a node reached 917 to 1,344 MiB. On slow links, other tables had 1 to 3 of about 95 writes applied a minute later.

**Cause.** The commit queued a copy of each item for each index, 17 MB for one key. Admission counted one copy of an updated item, and nothing for a put. A commit cannot be refused, and nothing made it wait, so all ten entries were in memory at once.

**Fix.** [Decision 1220](../decisions/1220-memory-of-commits.md) has the options.

- The index queues share one copy of a large item, from format version 10 on.
- A prepare reserves what its commit will log for indexes, streams and the backup, also for a put or a delete.
- Every writer waits while a group's unapplied writes exceed their limit, and the groups of a shard share a limit that follows from `--memory`.

**Tests.** `test_small_transaction_queues_no_copy_of_each_large_item_for_each_index`, which was expected to fail; those of `shared_items.rs` in `crates/partition`; `test_copies_for_indexes_count_for_puts_and_deletes_too`; and `test_unapplied_writes_of_any_kind_stay_within_the_limits_of_the_group_and_of_the_node`. The simulator checks the bound of unapplied writes, but its commits are too small to need the wait: 150 seeds passed without it.
Its items are also too small to be shared. In one run with a threshold of one byte, 160 seeds passed.

**Result.** The first script now peaks at 350 to 403 MiB. On links of 100 Mbit/s, other tables still fall to between a twentieth and a half of their writes for about 20 s while the entries are delivered, and some leaders change.

**Cost.** A shared item costs one more small write for each index when its record is acknowledged, and a point read when it is delivered. Until an upgrade is finalized, one change still logs a copy for each index.

**What remains.** Each index gets its own copy over the network, and the queues share none before the upgrade is finalized. `test_change_delivers_no_copy_for_each_index` and `test_change_stores_no_copy_for_each_index_before_an_upgrade_is_finalized` count those copies, and are expected to fail.

# Bugs 24 and 470: one key that was damaged on every replica ended its group (partly fixed)

**Found by** the independent test of the stated limits, on real processes. The journal had called it a limit.

**Symptom.** The stored value of one of 40 items was damaged on three nodes. About a second after the start, none of the 40 was readable, even if the item had been overwritten and every log had its current value.
`recover-group` refused, because the replicas "may still elect" a leader.

**Cause.** Only a newer table kept a damaged key from being lost, and only a copy from another replica ended a loss. A replica with any lost key did not serve.

**Fix.**

1. A key is not lost if a write buffer decides it when the damage is reported. Its loss is logged all the same, since a restart goes back to the checkpoint. An applied write of a lost key makes it known again, which also covers that restart.
   Both write a tombstone first. Otherwise an insertion and its deletion would cancel each other, and expose an older value beneath the discarded block. This needs no new format, and covers the state records of [bug 470](7470-lost-tables-test-lost-one-key-everywhere.md).
2. A repair passes over all lost ranges. It used to request only the first 256, so as many irreparable ones hid the others.
3. Once every other voter has twice lacked all of them, and they are all items, the leader serves, from format version 10 on. Requests that depend on a lost item are refused. Scans for splits and expiry skip it, and its leaf does not migrate.
4. A put or delete that depends on nothing replaces the item. Otherwise `recover-group` makes the leader log the deletion as an ordinary entry, and the group settles as after [any recovery](7024-damaged-survivor-blocks-a-recovery.md).

**Why it is safe.** Serving changes nothing about the lost key, so a wrong guess that the repair has failed costs only time. The checks of the requests are not what prevents a wrong answer: the leader's store fails any read of a lost key, and the turn's output is dropped, as after a damaged read.

**Options that were dropped.**

- A marker value in place of the item would let the group send snapshots. But every reader of items, in migrations, backups and the salvage too, would have to know it, and one that did not would pass it on as an item.
- Restarting the group from one replica, as after a lost quorum, would discard two good replicas. The other two are also still a quorum, and an entry in their logs could make them complete and let them serve.
- Serving while a voter is down would let that voter fall behind the log. It may have the only copy, and an incomplete leader can send it no snapshot.

**A wrong guess.** The first version left a committed transaction's intent on a lost item to the failing store, which would have ended each leadership in turn. The commit now applies the other keys and keeps that intent.

`status` first called such a group unavailable, because none of its voters is healthy, and advised starting nodes. That showed only on real processes. It now names the lost items.

**Tests.** Eight planted bugs are each caught by one of these: `node/tests/cluster/lost_items.rs`, `test_leader_that_reads_a_lost_item_fails_and_does_not_serve_again` and `test_older_value_stays_hidden_after_a_lost_key_is_inserted_and_deleted`. The simulator's machines lose disjoint keys, so it covers only the first two steps.

**Cost.** An intact replica pays one check of an empty map for each key. An incomplete one applies effects one at a time. While items are lost, the group cannot replace a node, and a backup's scan waits at them.
The recovery rebuilds all indexes and replaces all streams, as any other does.

**Still open.** A key that is not an item's, such as a leaf record, an intent or a record of the controller, still stops its group if every replica has lost it and no log has rewritten it. `coppice salvage` is the remedy.
`test_leaf_record_that_every_replica_has_lost_costs_no_item` is expected to fail. A block whose key file is damaged too still loses its whole key range ([bug 54](7054-sparse-blocks-lose-intact-keys.md)), but only that range.

**What the independent test of the fix found.** It got no wrong answer from reads, indexes, streams, backfills, backups or migrations. It found three gaps.

- A block could span columns, so damage to the first or last items of a table file also lost the leaf records or retry records beside them. The group then stopped as before, in 9 of 9 runs.
  Each block now ends with its column (`test_block_has_the_keys_of_one_column`). That needs no new format, and costs each table at most one short block for each column. It does not help a file that was written earlier, nor against
  the loss of a sector that holds both blocks. The group then still stops, and `recover-group` says that its replicas may still elect a leader. Those 9 runs were not repeated.
- A failed repair was known only in memory. If the other voters restarted while one was down, the group stopped until that one answered or was removed.
  The node record `failed-repairs` now has a checksum of the ranges, and a repair of exactly those ranges fails at once. Any further loss changes the checksum, and waits for every voter as before, since the absent one can have the only copy.
  The tests are `test_group_with_a_lost_item_serves_after_a_restart_without_one_voter` and `test_earlier_failed_repair_does_not_cover_an_item_that_is_lost_later`. A replica with a failed repair hashes its lost ranges at each tick.
- The report names no sort key, and `backup status` does not say why its scan waits. That remains.

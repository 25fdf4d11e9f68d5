# Bug 27: some work of one turn is unbounded

**Found** by reading, in entries 280 and 420.

**Cause.** A range deletion, the copy of a buffer after a checksum, a new leader's load and `find_locked_key` each grow with a buffer or a group.

**A new leader's load** now reads the tree and the intents in steps of 256 KB, one in each turn (`partition/src/loader.rs`). The group executes nothing before the last step, so all steps see one store, and
a loader ends with its term. Requests wait as for any leader that is not ready. Test: `test_new_leader_loads_many_intents_in_several_turns`, which now bounds the intents of each step, since a leader no longer exists before the last.

**The copy after a snapshot,** which `check-replicas` and a replica's transfer both take, now copies one pointer for each block of up to 64 keys, and then only the blocks that are written. A snapshot that outlived
its checkpoint also freed a whole buffer in one turn; the checkpoint worker now does that. The cost is one more pointer to follow in each access to a write buffer, which was not measured.
Tests: `test_write_after_a_clone_copies_only_nearby_entries` and `test_dropped_snapshot_leaves_its_buffers_to_the_checkpoint_worker`.

**A range deletion** removed each buffered entry of its range, which took 280 ms for 1.5 million of them. Beyond about 8,000 entries it now unlinks whole blocks, and a dropped space keeps its buffer.
The checkpoint worker frees them with the rest of the buffer, so their memory stays counted until then. Test: `test_large_deletion_frees_few_entries_and_leaves_the_rest_to_the_drop_of_the_buffer`.

**The recovery of overdue intents** started for all of them in one turn, which took 203 ms for 130,000. A turn now takes the 4,096 that were checked least recently, so attempts that cannot be decided starve no other.
That is 40,000 a second, and only the time of a request for recovery changes. Test: `test_recovery_of_many_overdue_intents_starts_in_several_turns`.

Two passes still visit each intent of a group in memory, which a gateway's memory bounds at about 130,000 calls. They were timed once, in a debug build on a loaded machine, and are no bug.

| Intents | `find_locked_key`, for one Query | Maintenance, none overdue |
| --- | --- | --- |
| 20,000 | 0.3 ms | 3 ms |
| 130,000 | 2.5 ms | 18 ms |

# An unavailable group delays the index keys of healthy ones

**Found by** the independent tests of indexes and of the design.

**Symptom.** While one group had no quorum, the entries of healthy keys fell 19 s behind in 37 s, consistent Queries of a local index failed for other keys, and a node with 4,109 stalled deliveries refused table operations. All streams stopped.

## Deliveries

**Cause.** A batch waited for all its owners, and held one of 16 slots for 5 s. Each queue kept 16 retries in flight without a backoff, and every call of a node counted towards its limit of table operations.

**Fix.** Each owner has its own window and its own acknowledgments ([decision 1210](../decisions/1210-deliveries-and-rounds-for-each-group.md)). Table operations count only their own calls.

**Tests.** `crates/feed/src/isolation_tests.rs`, of which six of seven fail with the earlier dispatcher, and `test_background_calls_to_a_group_without_a_quorum_refuse_no_table_operation`.

## Local indexes

**Cause.** A read waited for the head of the whole queue. A group that had once received a range also needed a watermark above that migration, and a new leader has none.

**Fix.** A queue knows the hashes of its records, and a read waits only for its own. A group stores the source of each range, and deletes that record once the source has delivered. Until then, the gateway asks the source too.

**Tests.** `test_local_read_does_not_wait_for_the_record_of_another_hash_key`, which was expected to fail, `test_queue_knows_the_hash_keys_of_its_records_across_leaders`,
`test_new_leader_knows_that_earlier_owners_have_delivered` and `test_traced_local_read_names_the_earlier_owner_and_waits_for_its_record`.

## Streams and global indexes

**Cause.** A round counted only with a mark from every group. A standby coordinator also asked only the first group whether it should take over.

**Fix.** A round counts for each table whose owners and earlier owners have answered. A standby asks further groups.

**Tests.** `test_unavailable_slow_or_full_group_stops_only_the_watermarks_of_its_own_table`, `test_table_has_a_round_only_with_each_key_once_and_a_later_mark_of_each_earlier_owner`, and in the simulator
`test_stream_and_consistent_reads_go_on_while_an_unrelated_group_has_no_quorum`. On five processes, of which two were killed with the controller's leader, 40 writes each reached the stream and both kinds of consistent Query within 0.2 s, across four migrations of the table.

## The waits that promises require

- **A group with items of the table.** It can have acknowledged changes in its queue, with any sequence above its last `delivered`. A consistent global page without them would break P14.
  Each shard takes items from all groups, and a cursor is one position, so a reader that passed that sequence would skip those records and break P16 and P17.
- **An entry that waits for an unavailable group.** Its write is acknowledged, and a global page can be for any key, so P14 holds only if the read waits or knows the keys in all queues.
- **The start and the end of a feed.** They need no promise, but still take a round of all groups, because they are rare.

No promise requires that an unavailable shard stops the other shards of its stream. That remains as [bug 810](7810-unavailable-shard-stops-its-stream.md).

**Cost.** The values for a slow owner are read from the queue twice. Each queued record takes a comparison of hashes, and each migration of a table with a feed logs one more record and its deletion.
Everything but the deliveries and the hashes needs format version 10.

# A resharding during an outage stops a stream of healthy groups

**Found by** the independent test of the fixes for indexes and streams.

**Symptom.** While an unrelated group had no quorum, `set-stream --shards 8` succeeded, and the stream showed no new record until the outage ended. No record was lost.

**Cause.** The watermarks of a parent stop until its end is known, and that needs a barrier of all data groups. The controller began the end although no barrier could complete.

**Fix.** `reshard_streams` begins nothing while a data group has no leader that reports to the controller. That covers the automatic doubling too. The resharding starts after the outage.

**Cost.** A stream that needs more shards keeps its present ones during an outage.

**Second fix.** A resharding that began before the controller had detected the failure still stopped its stream, and so did disabling one. The rounds of a single table now complete the barriers of that table's streams, with the request `CompleteStreamBarriers`.
Such a round has exactly one owner for each key, and a later owner inherits that owner's feed version and clock, so the other groups add nothing to a barrier. The controller completes no barrier of another table, and none of an index.
The first fix stays, because a new shard can be placed in the failed group.

**What remains.** If the new shards start in the group that is failing, the stream needs that group, as in [bug 810](7810-unavailable-shard-stops-its-stream.md). Before format version 10 is active, there are no rounds of single tables.

**Tests.** `test_resharding_is_deferred_while_an_unrelated_group_has_no_quorum` failed without the first fix. `test_stream_goes_on_if_its_resharding_begins_before_a_failure_is_detected` was expected to fail, and now also reads every record across the resharding.
`test_pending_intent_stops_only_the_watermarks_and_the_barriers_of_its_table` covers the coordinator, and `test_barrier_of_one_table_completes_only_its_streams` the controller.
In one run of 200 seeds, a changed coordinator always used the rounds of single tables. It requested 561 of their barriers, and no seed failed.

## A transaction in doubt still stops the stream

**Found by** the independent test of the second fix, on real processes. In 3 of 4 runs, streams of healthy groups showed none of 20 new records. The controls without the transaction or without the resharding passed. This remains open.

**Cause.** The group that decides a transaction on the stream's table has failed, so its intent holds `compute_closed` of that table. The barrier never completes, and the parent's watermarks stop while its end is unknown.
The documents had claimed that a barrier needs only the groups of its table, and now name this case.

**Why it is not fixed.** No fix was built. A barrier waits for the earlier intents so that a generation has every transaction that was acknowledged before its end, and changing that wait would risk P16 and P17 in order to end a delay.
Deferring the resharding is no fix either, because the transaction can fall into doubt after the resharding has begun.

**Tests.** `test_stream_goes_on_if_its_resharding_begins_while_a_transaction_on_its_table_is_in_doubt` is expected to fail. `test_stream_goes_on_while_a_transaction_on_its_table_is_in_doubt` is its control without the resharding.

# A resharding during an outage stops a stream of healthy groups

**Found by** the independent test of the fixes for indexes and streams. A part of this bug is open.

**Symptom.** While an unrelated group had no quorum, `set-stream --shards 8` succeeded, and the stream showed no new record until the outage ended. No record was lost.

**Cause.** The watermarks of a parent stop until its end is known, and that needs a barrier of all data groups. The controller began the end although no barrier could complete.

**Fix.** `reshard_streams` begins nothing while a data group has no leader that reports to the controller. That covers the automatic doubling too. The resharding starts after the outage.

**Cost.** A stream that needs more shards keeps its present ones during an outage.

**Open part.** A resharding that begins before the controller has detected the failure, or whose barrier is running when the group fails, still stops its stream until the quorum returns.
That needs a barrier of only the table's groups, which was not tried.

**Tests.** `test_resharding_is_deferred_while_an_unrelated_group_has_no_quorum` failed without the fix. `test_stream_goes_on_if_its_resharding_begins_before_a_failure_is_detected` is expected to fail.

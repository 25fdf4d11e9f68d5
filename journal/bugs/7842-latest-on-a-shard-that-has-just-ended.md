# `LATEST` on a shard that had just ended could miss a later write

**Found by** the independent test of clients, by reading. It was not shown on real nodes.

**Cause.** A generation ends at the highest sequence of a round. A group whose clock is behind, and which has heard from no other node since, can still give a new write a lower sequence. That record belongs to the parent.
`LATEST` on the parent was its end at once, so the reader went on to the children without that write.

**Fix.** `LATEST` on an ended shard waits until `delivered` has reached the end, as reading that shard to its end does. An open shard already waited for every group.

**Test.** `test_latest_position_of_an_ended_shard_waits_until_no_write_can_precede_its_end`.

**Cost.** One or two reads. If a group becomes unavailable within a round of the end, the request gets a retryable error until it returns.

# An unavailable shard stops the other shards of its stream

**Found by** the work on [bug 663](7663-unavailable-group-delays-healthy-index-keys.md). This bug is open.

**Symptom.** Once a change belongs to a shard whose group has no quorum, no shard of that stream shows new records, although the table and those shards are healthy. No record is lost.

**Cause.** A stream has one `delivered`, which stops at the first record of any queue. The records of the healthy shards are delivered, but no reader may pass that watermark.

**No fix was tried.** Each mark would have to report the head of its queue for each stalled shard, and the root group, the samples and the reader would need watermarks for each shard.
It would help only small tables, because a large one has items in the unavailable group too, and its stream must then wait.

**Test.** `test_shard_shows_new_records_while_another_shard_has_no_quorum` is expected to fail.

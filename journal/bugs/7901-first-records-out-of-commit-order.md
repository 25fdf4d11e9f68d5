# The first records of a new stream were out of commit order

**Found by** the independent test of clients and streams, first under random kills and pauses. Release 0.2.0 has the bug too.

**Symptom.** A stream was enabled while transactions with `ADD` shared an item, and their two gateways paused for 0.6 and 0.8 s. In 12 of 20 streams, the item's commit timestamps did not ascend.
In 4, a copy that keeps the image with the highest commit timestamp, as the guide describes, differed from the table until the item's next write.

**Cause.** Updates stop sharing an item once its table has a feed, but the intents that already share it apply in the order of their resolution. The stream started at the highest sequence of the barrier's first round,
while those intents were still pending, so it showed their records.

**Fix.** The stream starts at the highest sequence of the second round, which has found that they have ended. A third round then confirms that no clock is behind that start.
Only the node that runs the rounds changes, and no message does.

**Rejected.** Using the second round's sequence without a third round would hide the same records. A group whose clock is behind could then give a write that begins after `ENABLED` a sequence below the start, and its record would be lost.

**Tests.** `test_new_stream_hides_the_updates_that_have_shared_an_item` failed before the fix. The simulator now checks for every stream that an item's commit timestamps ascend; it did so only for streams that were created with their table.
`test_barrier_waits_for_slow_clocks_and_for_the_intents_of_its_first_round` now expects three rounds, and checks the clocks and the intents at both later ones.

Two versions of the new test passed without the fix. The rounds run continuously, and an earlier round that waits for the same intents hides the bug. The test therefore delays that round with an intent of another table, which counts only if that table has a feed.

**Cost.** Every barrier takes one more round, which is about 0.1 s in a small cluster, and up to 30 s while a disk is full. That delays the start of an index or a stream, a resharding and the end of a stream.

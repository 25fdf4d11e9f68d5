# A returning follower failed small batches

**Found by** the independent check of a record of requests. Release 0.2.0 does not have this bug.

**Symptom.** While a restarted node caught up over a link of 50 Mbit/s, 10 of about 30 one-item BatchWriteItem calls through healthy nodes failed all three attempts. With that node down, none did.

**Cause.** The [pacing of bulk writes](../decisions/1011-bulk-writes-wait-for-followers.md) refused every batch write for four seconds in five while a follower was 32 to 128 MB behind, whether or not batches added to that lag.

**Fix.** During that pause, batch writes keep the minimum rate that they already had beside a storage backlog, 256 KB/s for each shard.

**Test.** `test_small_batch_writes_succeed_while_a_follower_catches_up`.

**Cost.** A load adds that rate to the lag of an awaited follower.

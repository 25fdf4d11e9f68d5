# A BatchWriteItem got 400 although its writes were stored

**Found by** the independent check of a record of requests, and separately by the independent test of indexes.

**Symptom.** While UpdateTable added an index, a batch with one invalid index key got `ValidationException`, and its other 24 items were stored. The retry of a batch that had been applied before the index got the same error, with all 25 stored.

**Cause.** The gateway checks index keys before it submits anything, but a leader can know an index earlier, and its rejection of one write failed the whole batch. For a retry, the gateway's check ran before any leader was asked for the earlier result.

**Fix.** A rejection fails a batch only if no write has succeeded and no outcome is unknown. Otherwise the write is listed as unprocessed, and gets its error when it is sent again.

For a retry, the suggested fix was to skip the gateway's check. But every request of the SDKs for Ruby, PHP, .NET and C++ is a possible retry, so their ordinary invalid batches would have applied in part, where DynamoDB applies nothing.
A possible retry that fails the check now sends each write with a false condition. A leader answers with the recorded result of an earlier try, or else rejects the write, which also keeps a delayed try from applying. The batch gets 400 only if no write had a result.

**Tests.** `test_write_that_only_its_leader_finds_invalid_does_not_hide_other_writes` and `test_possible_retry_of_an_invalid_batch_is_refused_only_if_nothing_was_applied`.

**Cost.** An invalid batch of those four SDKs reaches its leaders. Valid batches are unchanged.

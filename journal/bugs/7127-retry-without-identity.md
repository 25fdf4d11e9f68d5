# Bug 127: a retry without an id, or over five minutes late, applies twice

**Found by** the [review against the sources](../decisions/172-review-against-sources.md).

**Symptom.** A client without an invocation id, such as the SDK for JavaScript v2, retries an applied `ADD`, and it applies again. So does a retry that arrives after its record has expired. DynamoDB does the same.

**Why there is no fix.** Without an id, a retry is byte for byte a second call with the same parameters, and an application that increments a counter twice sends exactly that.
Dropping it would lose an acknowledged write. A late retry carries no time of its first attempt, so after the record has expired it equals a retry whose first attempt never arrived, which must
apply. Keeping every record for ever would make a node's disk grow with each write. Any finite lifetime only moves the limit.

The headers do not help. An SDK signs each attempt again, so `X-Amz-Date` is the time of the retry. The `ttl` of `amz-sdk-request` lies in the future, and `amz-sdk-retry` has only the latest backoff.
Only an attempt that is itself delayed keeps its old date.

The records of [bug 37](7037-replayed-write.md) move the limit to 15 minutes for a plain write or a table operation with a signed id, on a cluster with credentials and without TLS. Such a late try of a write gets 500, and is not executed.

An application can use a condition, or a transaction with its own `ClientRequestToken`.

## Under TLS

**Found by** the review of the stated limits. Those records were written only for a request that could be captured. So the default, TLS, had the weaker guard, and so did boto3, which does not sign its id.

**Fix.** Every verified request with an invocation id or a token now leaves the record, for at least 15 minutes beyond its retry record or token. The record of a transaction's signed date stops only a captured request, and is still not written under TLS. No format changes.

**Cost.** About 47 bytes for each write and two such records for each transaction, on each replica, for 21 and 26 minutes. At the game's peak of 250,000 item writes/s that is about 15 GB for each of the three copies.
Three one-thread nodes with TLS, in a development build on a machine with other load, showed no cost beyond the noise in three alternating runs:

| CPU seconds of the nodes | Before | After |
| --- | --- | --- |
| The game at 2,000 requests/s for 20 s, and its verification | 18.1, 18.1, 17.2 | 17.6, 17.6, 16.6 |
| A fill of 225,000 items | 13.4, 13.5, 14.9 | 13.7, 14.2, 13.8 |

An overload with writes only varied by a factor of 2.6 between runs, and shows nothing. No run was long enough for records to expire, so the cost of their expiry and of migrating them is not measured.

**Tests.** `test_late_retry_of_an_encrypted_write_is_not_executed` and `test_late_retry_of_an_encrypted_transaction_does_not_commit_and_a_new_call_does` fail without the fix. `test_retry_that_is_half_an_hour_late_is_not_executed` is expected to fail.
Two tests required the bug: that an encrypted request leaves no record, and that an unsigned id has no window. They now require the record and the window, and keep their other assertions.

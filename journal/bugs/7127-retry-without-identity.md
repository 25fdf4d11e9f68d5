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

**Test.** `test_retry_after_the_lifetime_of_its_record_applies_once` is expected to fail.

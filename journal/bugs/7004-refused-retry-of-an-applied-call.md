# Bug 4: a retry was refused although an attempt applied

**Found by** a reading of the conditions of P5, and shown on real processes by the independent test of histories.

**Symptom.** A retry got `ResourceNotFoundException` although its first attempt had applied before the table was deleted, or applied after the table was created.

**Cause.** The gateway reported the result of resolving the name, which says nothing about other tries. An authentication error had the same fault.

**Fix.** A write with an invocation id reports a missing table, or keys that do not fit it, only after a check (`api/src/operations/earlier_tries.rs`). If the check cannot be made, the outcome of a possible retry is unknown.

| Request | Check |
| --- | --- |
| Transaction | It fences its call at the ledger. That excludes earlier and delayed tries. |
| Plain write or batch with an attempt number above 1 | The outcome is unknown. |
| Other plain writes and batches | The controller records the refusal. If it remembers a deleted table with that name, every group is asked for the call's records (`node/src/write_lookups.rs`). |
| Write with an attempt number above 1 that fails authentication | It may look nothing up, so the outcome is unknown. |

The simulator now judges "table not found" as a refusal for every try (bug 40).

A recorded refusal fences the delayed requests with its id and number (`controller/src/controller/refused_writes.rs`). When a table gets a name that has such records, the same map version
publishes their latest `X-Amz-Date`. Only a write that is not dated later asks the controller, so other tables and later writes pay nothing. The controller records a refusal only while the name
still has the table that the request saw. So a creation either follows the record and publishes it, or precedes it and makes the outcome unknown. A gateway whose map lacks the table asks about every write.

**What remains.** An authentication error of a request without an attempt number says nothing about earlier tries. A retry whose key was revoked after its first attempt, and a first attempt with a revoked key,
are the same bytes. Only a lookup could separate them, and that would tell someone without a key whether a write was applied, and let them load every group. The fence also assumes that the client's clock was not set back between two tries.

**Cost.** If the first attempt of a plain write is throttled and its table is missing or its key invalid, the call ends with 500, whose message names the table. A write's error about its table or its keys
takes a log entry of the controller or of the ledger. Above about 800 of them a second for five minutes, possible retries get 500 instead. The writes that ask the controller fail without its quorum: for about a second after the creation, or for as long as their client's clock is behind that of the refused one.

For 320 s after a deletion, each write to that name asks every group. Those calls have a limit of their own, since the independent test of the fix saw them throttle the operations on other tables.

**Tests.** `test_table_error_is_reported_only_if_no_try_applies`, `test_delayed_try_does_not_apply_after_its_retry_reported_a_missing_table`, `test_retry_of_a_write_that_fails_authentication_has_an_unknown_outcome`,
`test_delayed_unnumbered_try_does_not_apply_to_a_table_that_was_created_after_its_retry` and `test_refusal_is_published_with_the_next_table_until_its_record_expires`.
`test_unnumbered_retry_of_an_applied_call_is_not_refused_for_its_revoked_key` is expected to fail.

## The remaining case is closed

The argument above shows that a node cannot tell the two requests apart. It does not show that the node must claim "not applied": 500 with the cause in its message is true for both.
Every possible retry of a write now gets that answer if it fails authentication, by the predicate that overload already uses (`Request::is_possible_retry`). The narrower rule, "an id and no number", would have
missed the Ruby releases that count from 0, and the SDKs for .NET and C++, which resend attempt 1.

With a wrong key, a write of these SDKs now fails only after its retries. An SDK that corrects its clock from `InvalidSignatureException` does so on a read, which keeps its 400.
The test above now passes, and also checks the message, a read and a numbered first attempt.

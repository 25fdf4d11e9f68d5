# Bug 1: a resent request applied twice

**Found by** the review of the SDKs' sources in [entry 430](430-calls-with-one-id.md), and shown on real processes by the independent test of histories.

**Symptom.** An UpdateItem or a TransactWriteItems without a token applied, and its response was lost. The same bytes were sent again, as libcurl, the SDK
for .NET and some proxies do, and the write applied a second time.

**Cause.** Entry 430 made a second request with one id, body and attempt number a new call, so that two calls of a forked SDK both apply. That chose the
rare case over the common one.

**Fix.** While an id has a record, nothing more is executed under it (`protocol/src/call.rs`). This covers plain writes, the items of a batch, table
operations and transactions without a token.

- If the SDK's ids are unique (`api/src/sdk.rs`), every request with the id gets the recorded result.
- Otherwise a repeated number gets "unknown outcome", and so do all later requests with that id. A 200 could acknowledge a call that never applied.
- The first attempt of an SDK that resends is a possible retry, so it is never told "not applied" without a lookup. That adds .NET and C++ to Ruby and PHP.

The stored form is unchanged. A count of version 4 reads as a nonce that no later request has.

**What remains.** A proxy's copy of attempt 1 is taken for a first attempt until it meets the record. So it can be refused, although the original applied, and a plain write can apply to
a table that was deleted and created again between the two (`test_copy_of_a_first_try_does_not_apply_to_a_table_that_was_created_again`, expected to fail). Closing the first would turn
every refusal of a write into a 500, and the second would make every write to such a table ask every group for five minutes. Neither was built.

**Cost.** The second of two calls with one id and body now fails, where it used to apply. C++ and .NET get 500 in place of `ThrottlingException` for writes.

**Tests.** `test_resent_request_never_applies_twice` (processes), `test_equal_try_number_applies_nothing_and_is_acknowledged_only_with_a_token`,
`test_neither_retry_nor_copy_of_a_deletion_deletes_the_new_table`, and the unit tests of `call.rs`.

**Replaced tests.** The tests of entry 430 required that an equal number applies again, which is this bug. Their successors send the same requests, and require
that the repeated ones neither apply nor get 200: the three tests above, `test_first_try_is_ambiguous_while_a_ledger_intent_outlives_the_record_of_its_tries`,
the simulator's `reused_ids` workload, and `check_repeated_ids` of `tests/promises`.

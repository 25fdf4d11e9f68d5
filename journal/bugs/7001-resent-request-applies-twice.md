# Bug 1: a resent request applied twice

**Found by** the review of the SDKs' sources in [entry 430](../decisions/430-calls-with-one-id.md), and shown on real processes by the independent test of histories.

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

A proxy's copy of a numbered attempt looks like that attempt until it meets the record. Three cases never met it:

| Case | Fix |
| --- | --- |
| The copy of a plain write reaches a table that was deleted and created again | A copy has the `X-Amz-Date` of its original. Each group stores the latest date that it has executed on each table. A write to the new table that is not dated later asks every group, as a retry does. Dates are compared only with each other, so a wrong clock costs lookups and no correctness. |
| The copy finds no table, or one with other keys | It gets the checks of [bug 4](7004-refused-retry-of-an-applied-call.md). |
| The copy of a transaction is canceled, and the delayed original then commits | A cancellation fences its own try number, so the other request gets "unknown outcome". A first version fenced the whole call and stored the reasons with their items, which took 500 MB for 1,500 calls in the independent test of the fix. |

The date is logged in the entry of its write, so no crash separates them. It stays in the group that executed the write, every group is asked, and all have logged the deletion before the name is free.

**What remains.** A copy is refused if its gateway is overloaded or reaches no quorum, and so is one that fails authentication. Take a gateway that is cut off and receives attempt 1. In one history
that is the only request, and in the other its original has applied through another node. The gateway has the same input in both. It could only answer 500 to every write that it sheds, and then no client would ever
learn that nothing was applied. The SDK's next attempt gets the recorded result or 500 in either case. `test_copy_of_an_applied_first_try_is_not_refused_without_a_quorum` is expected to fail.
A first attempt also keeps its refusal while its table's deletion is unfinished, and if its token does not match because the table was created again with other keys. An unknown outcome there would also be the answer to every real first attempt, and to all its retries.

**Cost.** The second of two calls with one id and body fails, where it used to apply. C++ and .NET get 500 in place of `ThrottlingException` for writes. A canceled transaction takes one more
replicated round. A group logs one more key a second for each written table. After a table is created again, writes ask every group for about a second, or for as long as clients' clocks differ, up to 320 s.

**Tests.** `test_resent_request_never_applies_twice` and `test_copy_of_a_first_try_is_not_refused_after_its_table_was_deleted` (processes), `test_equal_try_number_applies_nothing_and_is_acknowledged_only_with_a_token`,
`test_neither_retry_nor_copy_of_a_deletion_deletes_the_new_table`, `test_copy_of_a_first_try_does_not_apply_to_a_table_that_was_created_again`, `test_original_does_not_commit_after_its_copy_was_canceled`,
the unit tests of `call.rs`, and the simulator, which sends dated copies to new tables.

**Replaced tests.** The tests of entry 430 required that an equal number applies again, which is this bug. Their successors send the same kinds of request, with the retry before the copies. They require that the retry gets the first result, and
that the repeated ones neither apply nor get 200: the three tests above, `test_first_try_is_ambiguous_while_a_ledger_intent_outlives_the_record_of_its_tries`,
the simulator's `reused_ids` workload, and `check_repeated_ids` of `tests/promises`.

## A copy that a proxy has marked

The review of the stated limits noted that the argument above needs a gateway that cannot tell a proxy from a client. Most proxies add `X-Forwarded-For`, `Forwarded` or `Via`.
A mutation with such a header and an invocation id now gets 500 wherever it got `ThrottlingException`, as every retry already did.

**Cost.** Behind such a proxy, a shed first attempt no longer tells its client that nothing was applied, and an SDK's adaptive mode does not slow down for it.
Numbering it as a retry, as for C++, was rejected: each proxied write would store its call, and would outrank direct clients in an overload.

**What remains.** Three answers stay, because a 500 would break ordinary use behind every proxy.

- `UnprocessedItems` is how a bulk load is paced. A 500 in its place would exhaust the SDK's attempts.
- An authentication error is how an SDK learns that its clock is wrong, and how a user learns of a wrong key.
- A proxy without such a header gives the gateway the bytes of a direct client.

**Tests.** `test_write_from_a_proxy_is_not_refused_because_it_can_be_the_copy_of_an_applied_one` fails without the fix. `test_copy_of_an_applied_write_is_not_refused_behind_a_proxy_without_a_header` is expected to fail.

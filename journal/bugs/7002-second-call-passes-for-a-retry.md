# Bug 2: a second call with one id can pass for a retry

**Found by** the review in [entry 430](../decisions/430-calls-with-one-id.md), and shown on real processes by the independent test of histories.

**Symptom.** Two calls have one invocation id and one body, as after a fork. Both get 200, and only one applies.

| The server receives | Before | Now |
| --- | --- | --- |
| Attempt 2 of A, then attempt 1 of B | B got A's result | B gets "unknown outcome". A try below the highest number is either overtaken, so that nobody waits for it, or another call. |
| Attempt 1 of A, then attempt 2 of B | B got A's result | The same |
| Two unnumbered requests | B got A's result | The same |

**Why the last two have no fix.** Take a second history, in which there is no call B: A's response is lost, and its SDK retries. The server receives the same
bytes at the same times in both. The id and the body are equal by assumption, the number is the same, and the signature is a function of those and of the time.
A retry can use a new connection and any gateway. So the server gives one answer to both. Applying duplicates A's write, and "unknown outcome" fails every retry after
a lost response, which is the common case and the purpose of the record.

It takes an SDK whose ids repeat, two equal writes within five minutes, and either a lost first attempt or a client without numbers. The listed SDKs without
numbers have unique ids. A transaction with a `ClientRequestToken` of the application is not affected.

**Tests.** `test_overtaken_try_is_not_acknowledged_and_fails_no_retry` for the first row. `test_second_call_with_one_id_applies_or_fails_although_its_first_try_is_lost`
shows the second, and is expected to fail.

# Bug 403: an outage shortened the page of a small Query

**Symptom.** While two of three nodes paused for 4 s, a Query of 200 tiny items in three groups returned 11 to 186 of them, with a `LastEvaluatedKey`. Applications do not page a result far below 1 MB, so items looked lost.

**Cause.** The fix of [bug 86](7086-query-starves-over-shared-items.md) ends every page that has items after 3 s, whatever took the time.

| Option | Result |
| --- | --- |
| A Query never ends early | Bug 86 returns. A hash key in more groups than fit the deadline could never be read either. |
| Fail a Query only if its last request failed | A pause that ends after 3 s gives a late success, which still ended the page. |
| Let the gateway guess from each request's duration | One long wait for a lock looks like an outage. |
| **The leader states how long it executed the scan** | Chosen |

A Query can end early only after its answered requests have taken 1 s. Each counts with the leader's time, which includes waits for locks and excludes the wait for a quorum, plus at most 200 ms for the network.
Any other Query runs until its deadline, and is complete or gets `ThrottlingException`. A Scan is unchanged.

**Locks that an outage holds.** That first fix counted every wait for a lock, so a transaction whose coordinator had failed still shortened a page. A request now counts for nothing
if it waited for an intent older than 1 s, which is the age at which `status` calls a transaction in doubt. A cap on each wait was the first idea, but two transactions that are recovered
in turn would have added up to the second. The cost is that a Query over transactions which all take more than 1 s gets a retryable error, and no short page.

**Tests.** `test_query_returns_all_items_or_a_retryable_error_while_a_quorum_is_paused`, `test_scan_reports_no_execution_duration_after_a_wait_for_a_transaction_in_doubt`, and the last three of `router/tests/scripted/pages.rs`.

# A Query of a local index failed after large items

**Found by** the independent test of clients and streams.

**Symptom.** One partition key had 2,000 items of 100 bytes, of which the first two had 350 KB. With 1 ms between the nodes, a Query of a local index that fetched them from the table got `ThrottlingException` after 5 s, at every retry.
Release 0.2.0 took 0.22 s.

**Cause.** The last fix of [bug 664](7664-memory-outside-the-budget.md) sized each step of concurrent fetches by the largest item so far. That estimate never fell, so the page took up to 2,000 round trips instead of 63.
The loop also never returned a partial page, so release 0.2.0 failed too with 50 ms between the nodes.

**Fix.** The estimate is the largest item of the latest step. A page that has items ends 2 s before the deadline, if its steps other than the longest have taken 1 s. One outage therefore does not shorten it, as P10 requires.

**Tests.** `test_small_items_that_follow_large_ones_are_fetched_concurrently` and `test_page_of_slow_fetches_ends_before_the_deadline` failed before the fix. `test_outage_does_not_shorten_a_page_of_fetches` guards the exception.

**Cost.** None beyond that of the same change for bug 664.

**What remains.** Two separate delays of over 1 s each within one request count as slow links, and can end its page early, with a correct `LastEvaluatedKey`.

# Six short outages shortened a Query page

**Found by** the independent test of suspected faults.

**Symptom.** The data nodes paused six times for 0.65 s during one Query over 50 leaves. It returned 28 of 400 items with `LastEvaluatedKey`, where the guarantees promise the whole page or a retryable error.

**Cause.** A Query may end early once its own work has taken 1 s. A delayed reply counted as 200 ms of work, so five of them sufficed.

**Fix.** A delayed reply counts with its execution time and the shortest round trip that this page has seen. Counting only the execution time, as was suggested, would make a Query over many leaves fail at every retry on a link whose round trip is always above 200 ms.
If every single reply of a page is delayed, it cannot be told from such a link, and the page can still end early.

**A regression.** The independent check of a record of requests gave a gateway one fast link and two of 250 ms. The fast one set the shortest round trip, so a Query over 60 leaves failed at every retry. Eight delayed replies in one page now count as a slow link.
Its finder proposed a minimum for each node, but in a large cluster each node answers a page once, so that would count every outage again.

**What remains.** A gateway cannot tell many short outages from a slow link, where a retry would never succeed. So eight outages within one Query, or pauses below 200 ms that add up to 3 s, still end its page early. The page has a `LastEvaluatedKey`, and no item is skipped.

**Tests.** `test_query_over_slow_links_and_one_fast_link_ends_with_the_items_so_far`, `test_repeated_short_outages_do_not_shorten_a_query`, and `test_query_over_a_link_that_is_always_slow_ends_with_the_items_so_far` for the other side.

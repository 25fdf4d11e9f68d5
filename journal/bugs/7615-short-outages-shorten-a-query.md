# Six short outages shortened a Query page

**Found by** the independent test of suspected faults.

**Symptom.** The data nodes paused six times for 0.65 s during one Query over 50 leaves. It returned 28 of 400 items with `LastEvaluatedKey`, where the guarantees promise the whole page or a retryable error.

**Cause.** A Query may end early once its own work has taken 1 s. A delayed reply counted as 200 ms of work, so five of them sufficed.

**The first fix.** A delayed reply counts with its execution time and the shortest round trip that this page has seen. Counting only the execution time, as was suggested, would make a Query over many leaves fail at every retry on a link whose round trip is always above 200 ms.
If every single reply of a page is delayed, it cannot be told from such a link, and the page can still end early.

**A regression.** The independent check of a record of requests gave a gateway one fast link and two of 250 ms. The fast one set the shortest round trip, so a Query over 60 leaves failed at every retry. Eight delayed replies in one page now count as a slow link.
Its finder proposed a minimum for each node, but in a large cluster each node answers a page once, so that would count every outage again.

**Neither was a fix.** The finder's script still shortened a page in about 6 of 10 runs, often to 20 items. It had also failed 4 of 9 runs before the rule of eight replies, and single passes had hidden that.
A trace of each reply showed 4 items and no execution time, and that the gap between two pauses often lets only one reply through. So 20 items are five delayed replies without a prompt one, which is the case that the first fix had set aside as rare.

**The fix** (`router/src/page_round_trips.rs`). One page cannot tell outages from a slow link, so the gateway remembers the shortest round trip of each group over two windows of 10 s, and a reply counts with no more than that.

| Choice | Reason |
| --- | --- |
| For each group | A minimum over all groups would bring back the regression above. |
| For each power of two of the reply's size | Small replies would otherwise hide that large ones are slow on a narrow link. |
| A window starts with a reply | An idle gateway would otherwise forget its links. |
| The median of the gateway's latest calls precedes a group's first reply | The first Query has no other evidence. |
| Only a reply with a remainder is recorded | A Query of one request, and every other request, does no new work. |

**Cost.** After a link has become slow, or under a new overload, a Query that no longer fits its deadline gets retryable errors for 10 to 20 s. Then it ends early. With the two links of 250 ms above, four Queries were refused and the fifth returned a page.
A shorter window would lower that cost, and would let outages shorten a Query's first retry.

**Result.** The finder's script passed 18 of 18 runs, and its control 3 of 3. A variant with 26 pauses of 0.15 s passed its one run.

**What remains.** Outages still pass for a slow link if they delay every reply of a group for over 10 s, or every reply since the gateway's start. A pause counts as work if it interrupts a leader between two steps of one request, which none of 95 traced delays did. No item is skipped.

**Tests.** `router/tests/scripted/pages.rs`. `test_outages_that_delay_every_reply_do_not_shorten_a_query` and the three after it failed before the fix. The earlier expected failure now passes on a gateway that has served a Query.
On one that has just started, it remains as `test_outages_that_delay_every_reply_since_the_start_of_a_gateway_do_not_shorten_a_query`.

**Why that is a limit.** Outages that delay every reply by some time give the gateway the replies of a link with that round trip. On such a link no retry of a long Query is complete, so it must end early, after some number of failures. Outages that last as long then end it too.

**A failed attempt** took a gateway's links for fast until a window had shown otherwise. The expected failure passed. But the three tests of links that are slow from the start failed, because their Query was refused.
Such a cluster would refuse two long Queries in a row after each start of a gateway, and outages of over 10 s would still shorten a page.

The shortest round trip made a long Query fail without end while round trips varied ([751](7751-long-query-fails-while-round-trips-vary.md)).

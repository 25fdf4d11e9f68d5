# A long Query failed at every retry while round trips varied

**Found by** the independent test of the last fixes. It is a regression of the fix of [615](7615-short-outages-shorten-a-query.md), and was in no release.

**Symptom.** A Query read 125 leaves, and each message to its gateway was delayed by 0 to 180 ms. All 12 Queries of a minute got a retryable error. With a constant delay of 90 ms, they returned pages after 20 s.

**Cause.** A reply counted as work with the shortest recent round trip of its group. One prompt reply in 10 s kept that near zero, so the page never had the work to end early, and each retry supplied new prompt replies.

**Fix** (`router/src/query_timeouts.rs`). The gateway observes the failure itself. Once two consecutive Queries have timed out although their replies alone took 1 s, at no more than 200 ms each, later Queries that start in the same group count those replies in full.
That ends when such a Query receives more replies within 3 s than any of the failed ones did, or 10 minutes after the last page that needed it.

The finder also proposed a median or a mean in place of the minimum. They were not built: on paper, both still fail without end if one reply in ten takes 200 ms, as under packet loss.

**Tests.** `test_query_ends_with_the_items_so_far_after_two_timeouts_while_round_trips_vary` fails without the fix. The two tests after it check that outages still do not shorten a Query.

**Cost.** Two Queries fail first, which takes 10 s. While the rule applies, five short outages can end a page early, as before the fix of 615. No item is skipped.

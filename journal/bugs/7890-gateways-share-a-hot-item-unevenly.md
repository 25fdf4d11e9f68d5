# Bug 890: one gateway refused the transactions of a hot item that the others served quickly

**Found by** `test_transactions_that_their_item_can_serve_in_time_are_not_refused`, after the fix of [bug 305](7305-all-gossip-sources-down.md) had shifted its timing. Release 0.2.0 has no windows for items.

**Symptom.** Three gateways had 2,060 closed-loop clients for an item that serves about 1,200 transactions a second. Their windows settled at 98, 172 and 324 prepares, and their transactions waited for 3.0, 1.5 and 0.6 s. The first gateway refused some of them.

**Cause.** Each [window](../decisions/1230-windows-for-hot-items.md) grows and shrinks in proportion to its size, against the same target for the wait at the leader. The ratio of the windows therefore stayed as the first second had left it.

**Fix.** The target rises from 250 to 500 ms with the wait in the gateway's own queue. A gateway whose clients wait longer then grows while the others shrink, until all wait equally long.

**Result.** In that test's cluster, 2 of 24 seeds had refusals before the fix, and none after it. The item's rate is the same.
Closer to the limit of 3 s, refusals remain. With 25% more clients, 3 of 8 seeds had 1,311 refusals before the fix, and one had 1,175 after it. With 45% more, all 8 had 4,798, and then 4 had 3,073.
Targets of 250 to 750 ms and of 500 to 750 ms left refusals in more of those seeds.

**Test.** `test_gateways_with_equally_many_clients_get_similar_shares_of_a_hot_item` had 1,959, 3,413 and 6,494 commits without the fix.

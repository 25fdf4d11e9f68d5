# Bug 220: a filter with a large value blocked a node

**Found by** the independent test of clients. One Query of 50,000 small items with `contains(:ids, id)` and a set of 40,000 ids blocked its node for 8 s.
With that term ten times, the SDK's retry blocked a second node, and the cluster was unavailable for a minute.

**Cause.** The bound of bug 103 counted the item's bytes, but not those of the expression, which each item's evaluation passes again. A projection had no cost.

**Fix.** Each item of a page also costs the size of the filter and the projection, so the page ends early. A projection copies a name only once it has found it, which also covers BatchGetItem.
A write evaluates its expression on one item, so its request already bounds that work.

**Cost.** More pages: with a filter of 400 KB, one has about 330 items.

**Test.** `test_large_expressions_end_a_page_of_small_items_at_the_limit_of_evaluation`.

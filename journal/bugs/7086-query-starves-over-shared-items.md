# Bug 86: Query and Scan starved over items that transactions share

**Found by** the independent test of transactions.

**Symptom.** Every Query of a guild bank with 1,024 items failed after 5 s, while transactions on those items succeeded.

**Cause.** A page waits for each shared item in turn, and had to be complete. Each lost try also started again from the first key.

**Fix.** A leader returns the items that it has after 250 ms, with the rest of the range. The gateway ends a page that has items 2 s before its deadline, with a
`LastEvaluatedKey`. DynamoDB's API allows short pages, but many programs expect a small result in one, so a failover or a refusal before that time does not end a page.

**Cost.** Listing such a bank takes many pages, and still one transaction's latency for each shared item. A client that ignores `LastEvaluatedKey` below 1 MB can now get a part of its result where it got
a slow result or an error.

**Tests.** `test_scan_that_waits_returns_the_items_before_the_locked_one`, `test_slow_page_ends_with_the_items_so_far`, `test_page_ends_before_an_unavailable_range`.

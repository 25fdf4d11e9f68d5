# Bug 90: a Scan over many empty leaves never returned a page

**Found by** the independent test of leads.

**Symptom.** With 512 empty leaves and a round trip of 30 ms, every Scan failed after 5 s.

**Cause.** The gateway visited the ranges one after another under one deadline.

**Fix.** A `LastEvaluatedKey` is an item's key, and a position in the hash space cannot be turned into one, so a page without items cannot end early. After four empty ranges the
gateway searches the following ones in parallel, doubling up to 256 in a round, and reads the page from the first that is not empty. A page with items ends after 3 s.

**Cost.** Up to 256 reads of one item for such a page. The limit is now about 256 consecutive empty ranges for each one or two round trips within 5 s: by that estimate, at least 20,000 at 30 ms. With `--freeze-routes`, only cached ranges are searched in parallel.

**Test.** `test_scan_passes_many_empty_ranges_and_omits_no_item`.

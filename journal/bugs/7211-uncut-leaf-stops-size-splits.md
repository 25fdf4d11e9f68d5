# Bug 211: one leaf that could not be cut stopped the size splits of its group

**Found by** the independent test of the core, with `--split-size=16KB` and a hash key that had an item of 10 bytes before one of 300 KB. Smaller leaves stayed at twelve times the limit.

**Cause.** A scan started a segment only after a full one, so both items shared a segment and the leaf had no cut. The group always chose its largest candidate, which was that leaf again.

**Fix.** An item that fills a segment by itself starts one. A leaf without a cut is scanned again only after all other candidates.

**Test.** `test_leaf_with_a_small_item_before_a_large_one_splits_and_so_do_the_others`.

# A migration or a merge cancels the recount of a leaf

**Found by** the independent test of the fix for [bug 673](7673-failover-leaks-tombstones.md).

**Symptom.** A leaf migrated right after a failover, and its table of 100 items still had an `ItemCount` of 0 after 35 s.

**Cause.** `is_usage_inherited` is only in the leader's memory, and a new leaf starts without it. Splits were not affected, because their children are counted or marked as estimated.

**Fix.** A migration marks an inherited leaf of up to 8 MB as estimated, so that its destination counts it. A merged leaf has the flag if one of its parents had it. No format changes.

**Cost.** The destination scans such a leaf once, under the background budget. A larger leaf still keeps its error when it migrates.

**Tests.** `test_leaf_that_migrates_before_its_recount_is_counted_by_its_destination` and `test_leaves_that_merge_before_their_recount_are_counted` counted 0 and 50 of 100 items without the fix.

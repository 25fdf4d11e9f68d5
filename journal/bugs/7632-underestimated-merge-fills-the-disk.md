# Bug 632: an underestimated merge filled the disk, and repeated for ever

**Found by** the independent test of the store.

**How it showed.** Clients created and deleted 40,000 tiny items beside 379 MB of large ones, with 130 MB free. The node then wrote 2.8 GB of merges in 30 s, kept reaching 0 free bytes, and refused writes.

**Cause.** The estimate assumes that a tombstone deletes a value of the mean size, so it expected these tombstones to delete everything. That one estimate chose new bases for all slices, and also admitted the merge. After `ENOSPC` the same plan was chosen again.

**Fix.** The estimate now only says which merge is worthwhile.

- A merge is admitted by its maximum, which assumes that tombstones drop nothing, and reserves that. The maximum also chooses between a delta and a base, and limits the joining of slices. Deletions thus reach the bases one slice at a time.
- The maximum alone would keep a nearly full volume from reclaiming a base that is mostly deleted. If no merge is sure to fit, one therefore runs by its estimate, and is abandoned at seven eighths of the free space.
- A merge that has lacked space follows all others, and is repeated only with room for more than it had written.

**Options that were dropped.** Letting tombstones delete the smallest values first corrects this estimate, but then misses real deletions of large values, which is worse. Never repeating a failed merge is wrong too: a quota or the limit on open files fails it although the free space suffices.

**Tests.** `store/tests/engine/space.rs`, each with a restart. `test_tombstones_of_tiny_items_beside_large_ones_start_no_merge_that_exceeds_the_free_space` and `test_merge_that_exceeds_its_estimate_is_abandoned_before_the_volume_is_full_and_waits_for_more_space` failed before the fix.
`test_deletions_free_a_volume_that_has_no_space_for_a_whole_base` guards the second rule.

**Cost.** Tombstones that used to go straight into a new base are first written to a delta. The estimate is still too high for such tombstones, so they still cause a needless rewrite of their slices, one at a time and at the lowest priority.

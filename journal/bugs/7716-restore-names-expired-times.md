# A refused restore names expired times, and a ticket's table cannot be deleted

Found by the independent test of restores and imports. They are parts of the bugs 689 and 690.

**The range.** The first seconds of the range in `is outside the backup's` failed with a missing object. The retention keeps the manifests from the start of a base's scan, and the points of those written during that scan need the deleted base.
A restore now finds the first manifest of the retained base by a binary search, and ignores the earlier ones. It does so only if that base starts with the first listed manifest, so a lost object is still named as missing.
That costs one read for each history, and about 17 more for one of 7 days. The test is `test_range_of_a_refusal_starts_at_the_earliest_restorable_time`.

**The table.** A restore with `--hash-key` copied the deletion protection, so the last step of "Restore one hash key" failed. Such a table now has neither that nor the warm throughput.
The test is `test_table_of_hash_keys_has_no_deletion_protection`.

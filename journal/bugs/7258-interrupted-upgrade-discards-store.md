# Bug 258: an upgrade that was interrupted, reverted and repeated discarded the store

**Found by** the independent test of the operator's tools. The new build got a signal while it opened a store of 40d8802, that commit served again, and the upgrade was repeated.
Each such node quarantined its intact store. On all three nodes that ended the cluster, and a salvage copied none of 5,000 items.

**Cause.** The fix of [bug 174](7174-killed-start-lost-manifest-copy.md) restores the saved manifest of a killed start, and assumes that nothing has opened the store since. An earlier release ignores the saved files, so they were outdated.

**Fix.** They are restored only if no earlier release wrote the newest manifest. Such a manifest has records and no copy, while this build creates the copy before the first record.
Empty manifests are skipped: the independent test of this fix left one by killing a start of 40d8802, and lost the store again.

**Cost.** None.

**Test.** `test_killed_start_is_not_undone_after_an_earlier_release_has_used_the_store` in `crates/rocksdb/tests/damage/metadata_copies.rs`.

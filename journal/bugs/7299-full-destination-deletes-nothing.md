# Bug 299: a full destination never deleted its expired objects

**Found by** an independent test of the operator's tools. An S3 mock with a quota refused uploads. 100 s after the retention was lowered, the backup had sent no deletion and was still stalled.

**Cause.** A deletion started only after a successful round, which needs an upload.

**Fix.** It also starts after a failed round, if the coordinator has verified the history, has just saved the state, and lists no manifest of another cluster.
A failed round records no base, so the base of the last saved manifest stays. Leases apply as before.

**Cost.** One more listing after a failed round, while objects have expired. A destination that is too small for its retained objects still needs more space.

**The independent test of this fix** found a regression and a gap. After a rollback of the destination, the deletion removed its only restorable scan, so it now also reads the marker and the last manifest
(`test_failed_rounds_delete_nothing_while_the_last_manifest_is_missing`). And the list of bases could omit the latest one, so that a lower retention freed nothing; it now always has it.
That at first dropped the base before it too readily, which the next independent test noticed as a later deletion (`test_distant_base_replaces_no_earlier_one`).

By reading, the check does not cover the last scan's own objects: if only those are lost, the earlier scan still expires.

**Tests.** In `crates/sim/src/backup/tests/retention.rs`: `test_full_destination_deletes_only_its_expired_objects`, and `test_failed_rounds_delete_nothing_that_another_cluster_extends` for the listing.

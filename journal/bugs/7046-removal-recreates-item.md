# Bug 46: an update that only removes created a missing item

**Found by** the independent test of clients.

**Symptom.** After a sword was sold, `REMOVE equipped` on the seller's key stored an item with only the key, and the sword could be sold again.
`REMOVE listing.price` on a missing item was refused. DynamoDB accepts both and stores nothing.

**Cause.** Every update started from the key attributes. Only `AttributeUpdates` had the rule, as a rewritten condition.

**Fix.** Deciding a write and applying a decided one are now two functions. `WriteAction::evaluate` decides: an update with only `REMOVE` and `DELETE` actions
keeps a missing item missing. Such an update is not archived, is prepared as a delete, and is never admitted to an escrow, where another holder
could create the item. Commits, salvage and restores use `WriteKind::apply`, which always stores an update's item. Intents and archives of earlier builds
therefore give the state that their clients saw, no format changes, and the digests of tokens stay the same. The rewrite for `AttributeUpdates` was deleted, which caused [bug 259](7259-legacy-retry-across-the-upgrade.md).

**Cost.** None. Items that earlier builds created in this way remain. The model of an independent load checker had the old behaviour too, so it reports the new one as a violation.

**Tests.** `partition/tests/partition/removals.rs`, and `test_archived_removal_that_created_its_item_is_restored`.

# Bug 24: one damaged item of a survivor blocked the recovery of every group (partly fixed)

**Found by** the independent test of the stated limits, on real processes.

**Symptom.** Two of three nodes were lost, and one value was damaged on the third. `recover-group` was refused, also if only intact groups were named, and none of their tables was readable.

**Cause.** Only an intact replica could be a survivor, and the groups are recovered together, because each needs the claims of all others.

**Fix.** A survivor that has lost only items is accepted, from format version 10 on.

- The dry run says that the group restarts without its damaged items, so `--accept-data-loss` covers them.
- The entry of the recovery deletes the lost keys and stores their ranges. An applied range deletion ends the loss of a key, so a restart reaches the same state from the log.
- The settlement lists them among the ranges in which items may be missing. It drops their intents, because a prepared update of a missing item would fail an assertion at its commit, and has their leaves measured again.
- Damage is often found only when the snapshot for a new replica reads it. So a group whose last member is incomplete counts as lost, and the command can be repeated. That also gives a cluster of one node a remedy.

**Tests.** `test_damaged_item_of_a_survivor_is_reported_and_costs_no_other_item`, `test_recovery_drops_the_prepared_update_of_a_damaged_item` and `test_group_is_recovered_again_if_its_last_replica_finds_damage_later`. The simulator does not combine damage with a recovery.

**Cost.** A lost key is deleted even if the log has a newer value for it. If the block's key file is damaged too, the block's whole key range is deleted.

**Rejected.** Recovering the other groups without the damaged one would leave a group that never answers, and every later settlement, table deletion, feed and backup waits for all groups.
Sending the command first and then seeing whether the node accepts it needs no new message. But a refusal for a second group would then come after the first had deleted its keys, and a salvage would take them for absent.
The first version let the deletion of a single key end its loss too. But a key that is inserted and deleted in one write buffer leaves no tombstone, so an older value beneath the discarded block could have returned.

**Still open.** Damage to any other key of the survivor, such as a leaf record, an intent, a token, a queued change or a record of the controller, still blocks the recovery of all groups. So do lost ranges whose bounds exceed 1 MiB.
`coppice salvage` is the remedy. `test_damaged_leaf_record_of_a_survivor_blocks_no_other_group` is expected to fail.

# Bug 131: with two zones, the loss of one stops groups

**Found** in entry 400.

**Cause.** One of two zones always has a majority of a group, so that part has no fix. A lost zone's repair and the drain of its last node wait, because another place would lower the group's tolerance.

**Open;** no fix was tried. `test_cluster_of_two_zones_survives_the_loss_of_either` in `node/tests/cluster/known_issues.rs` is expected to fail.

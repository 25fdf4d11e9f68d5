# Bug 593: a power loss in a cluster's first seconds leaves the controller waiting

**Found by** simulator seed 203338 ([entry 1080](../decisions/1080-the-last-campaign.md)), before any table existed.

**The trace shows** that one node's disk stalled at 1.1 s, that it entered the new cluster at 1.7 s, and that all nodes were down at 3.9 s. After the restart that node was in no cluster.
The controller's replica on the founding node awaited it for its rejoin, and it could not enter without a quorum of the controller.

That is the cause of [bug 637](7637-known-node-needs-a-quorum-to-enter.md), whose fix ends it.

**Test.** `test_cluster_starts_after_a_power_loss_before_its_other_node_has_a_map`.

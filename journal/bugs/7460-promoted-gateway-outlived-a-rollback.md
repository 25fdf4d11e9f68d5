# Bug 460: a gateway that had become a data node outlived a rollback

**Found by** the independent test of [known nodes](../decisions/700-known-nodes.md).

**Symptom.** A node was gateway-only at the time of the snapshots, and was later restarted as a data node. After a rollback of the three other nodes,
it started on its own directory. Two of 12 new writes were lost, and abandoned writes returned.

**Cause.** The controller compared histories only for a node that its map lacked. The restored map had this one, as a gateway, so its report made it a known data node.

**Fix.** Only the record of a data node, or of a group's member, exempts a node from that comparison.

**Test.** `test_gateway_that_became_a_data_node_after_the_snapshot_is_refused` in `crates/node/tests/cluster/histories.rs`.

# Bug 57: one node of a dead cluster makes the live one refuse requests

Found by the independent test of the operator's tools. After a salvage of five nodes into three, one old machine rebooted. The new nodes that it pinged refused
every request, and the manual said to empty them.

**Cause.** Clusters were ranked by the nodes in their stored maps, whether or not they could serve.

**Fix.** Only a cluster in which every group has a leader displaces another; the controller says so in each update. A quorum of the controller alone would not do,
because two old nodes can have one. The nodes of the dead cluster now refuse requests instead.

**Cost.** None.

**Test.** `test_nodes_of_a_dead_cluster_do_not_stop_its_smaller_replacement` in `crates/node/tests/cluster/other_clusters.rs`.

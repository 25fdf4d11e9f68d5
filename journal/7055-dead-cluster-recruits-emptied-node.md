# Bug 55: an emptied node joins a dead cluster

Found by the independent test of suspected losses. Two nodes of a replaced cluster ran again, and pinged their old peers' addresses. An emptied node of the new
cluster, whose peers were silent for a second, entered the old one, returned its values and acknowledged writes to it.

**Cause.** A waiting node took the map of any sender.

**Fix.** `controller/src/agent/admission.rs`. A member gives a waiting node its first map only while it reaches the controller's quorum. Since a dead cluster can still have that
quorum, the node also needs a join address in that cluster, unless `init` reserved it for the cluster, or most of its join addresses are waiting too.
The other shards of a process follow shard 0. Bug 151 tightened this rule.

**Cost.** No new or emptied node joins while the controller has no quorum, not even as a gateway. An emptied node whose `--join` addresses are all gone waits until the list is corrected.

**Tests.** `test_emptied_node_does_not_enter_a_dead_cluster_while_its_peers_are_silent` in `crates/node/tests/cluster/other_clusters.rs`.
`test_removal_without_a_quorum_reaches_a_node_that_the_map_lacks` made its node by a join without a quorum, which is this bug. Its node now joins
just before the quorum's loss is noticed, and the assertions are the same.

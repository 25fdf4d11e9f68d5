# Bug 56: after a double `init`, both clusters acknowledge writes while in contact

Found by the independent test of the operator's tools: of the smaller cluster, only the shards at the join addresses refused requests.

**Cause.** The verdict stayed in the one shard that had received a message of the other cluster.

**Fix.** That shard sends the verdict to all members, once a second on a small cluster, unless another has just done so. This needs no controller.
A cluster that has lost by rank goes on refusing while the contact lasts, so that an outage of the winner does not make the two serve in turns.

**Limit.** Both serve before they are in contact, and a restarted node serves for about a second until it hears the verdict. The fix of bug 10 makes such pairs rare.

**Cost.** None without a conflict.

**Test.** `test_every_node_of_the_outranked_cluster_refuses_requests_even_during_an_outage_of_the_other` in `crates/node/tests/cluster/other_clusters.rs`.

# Bug 151: an emptied node enters a displaced dead cluster

Found by the independent test of the fix of bug 55. Two nodes of a replaced cluster ran again, with its controller's quorum and one of the seed addresses. An emptied node of the
new cluster entered the old one in 5 of 12 starts, returned its values and acknowledged writes to it.

**Cause.** The first join address that answered was enough, and a member admitted nodes although it refused clients.

**Fix.** A displaced member admits nobody. Before that verdict exists, a cluster with a group that has no leader, as every dead one has, needs a majority of the join addresses that are not waiting.

**Limit.** A dead cluster with its controller's quorum and most of the seeds, which has had no contact with its replacement, looks like a live one with a group down.

**Cost.** While a group has no leader, a node without `--join`, or with half of its join addresses down, does not join.

**Test.** `test_emptied_node_does_not_enter_a_dead_cluster_that_has_a_join_address_and_a_controller` in `crates/node/tests/cluster/other_clusters.rs`.

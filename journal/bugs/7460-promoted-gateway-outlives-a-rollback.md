# 460: A gateway that became a data node undid writes after a rollback

The [independent test](../decisions/780-independent-test-of-histories.md) lost 2 of 12 acknowledged writes in both of its runs. The restored map
listed the node as gateway-only, and the controller admitted any listed node without comparing histories. Its abandoned logs then won elections.

Only a data node's record now exempts a node from that comparison (`ClusterMap::has_data_node`). The same scenario then passed twice, and
`status` named the refused node. `test_gateway_that_became_a_data_node_after_the_snapshot_is_refused` checks it.

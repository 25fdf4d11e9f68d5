# Bug 10: `init` on an emptied node, or on both sides of a partition, gives two clusters

Known from the journal, and shown on real processes by the independent test of the operator's tools: with its peers down, an emptied node
accepted `init` and a write, which was absent once they returned.

**Cause.** `init` took a join address that did not answer for one that holds no cluster.

**Fix.** `init` must reserve a majority of the `--join` addresses of every node that it reserves. Two majorities of one list
intersect, so one emptied node, or the smaller side of a partition, cannot bootstrap.

**Limit.** A node cannot know of a cluster that its `--join` list does not name, or whose named nodes were mostly emptied.

**Cost.** `init` fails after 12 s if half of the join addresses are down. To begin with one node and grow later, run `init` without
`--join`, and then restart the node with it.

**Tests.** `test_emptied_node_refuses_init_while_its_peers_are_down` and `test_only_the_side_with_most_join_addresses_bootstraps` in
`crates/controller/tests/cluster/init.rs`. Two older tests bootstrapped a node whose join addresses were down, as their setup:
`bootstrap_one_node_cluster` of the node crate and `test_second_init_with_same_join_addresses_leaves_one_serving_cluster`.
They now add `--join` by a restart after `init`, and assert the same.
`test_emptied_majority_of_the_join_addresses_refuses_init` shows the limit, and is expected to fail.

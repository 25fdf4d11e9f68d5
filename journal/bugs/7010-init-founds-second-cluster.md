# Bug 10: `init` on an emptied node, or on both sides of a partition, gives two clusters

Known from the journal, and shown on real processes by the independent test of the operator's tools: with its peers down, an emptied node
accepted `init` and a write, which was absent once they returned.

**Cause.** `init` took a join address that did not answer for one that holds no cluster.

**Fix.** `init` must reserve every `--join` address of every node that it reserves. A first fix asked for a majority, so two emptied seeds of three
still founded a cluster beside the third, which had the data.

**Cost.** `init` fails after 12 s if one join address is down. To begin without that node, leave it out of `--join` until after `init`.

**No node can fix the rest.** Take a node whose `--join` list names only itself. In one history it is new, and nobody else exists. In the other it was emptied, and its peers are down.
Its disk, flags and messages are equal in both, and the first must accept `init`. The same holds for any list whose nodes were all emptied, which is also how a salvage reuses its addresses.
This argument was first taken to rule out any fix. It overlooked that `init` can carry state of its own, which the [init token](../decisions/711-one-init-for-each-key.md) now does.

**Tests.** `test_emptied_node_refuses_init_while_its_peers_are_down`, `test_emptied_majority_of_the_join_addresses_refuses_init` and `test_init_needs_every_join_address` in
`crates/controller/tests/cluster/init.rs`. The last replaces a test that required `init` to succeed with two of three join addresses, which is this bug; it keeps that test's other assertions.
Two older tests bootstrapped a node whose join addresses were down, as their setup:
`bootstrap_one_node_cluster` of the node crate and `test_second_init_with_same_join_addresses_leaves_one_serving_cluster`. They now add `--join` by a restart after `init`, and assert the same.
`test_spent_init_is_refused_while_only_nodes_outside_the_join_addresses_have_a_cluster` in `crates/node/tests/cluster/other_clusters.rs` tests the rest.

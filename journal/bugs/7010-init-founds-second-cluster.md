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

## Keys without a token

**Found by** the review of the stated limits. A cluster of release 0.1.0 keeps its key, which has no token. `init` on its emptied seed, or on a replacement with the same files, therefore still founded a second cluster, as in bugs [55](7055-dead-cluster-recruits-emptied-node.md) and [272](7272-later-table-in-a-dead-cluster.md).

**Fix.** A waiting node whose key has no token refuses `init` without `--allow-key-reuse`. `keygen --no-init-token` has already asked for reuse, so it now starts the secret with four zero bytes, which need no flag.
A longer key file was rejected, because release 0.2.0 could not read it.

**Cost.** A script that founds clusters with an old or a hand-made key needs the flag. A reusable key has 224 random bits in place of 256.

**What remains.** With either flag the operator has chosen reuse. A copy of an unspent token is the same bytes as its original, which must found a cluster, and the nodes that have used the other are down or cut off.
Nodes without any key listen only on loopback, and are not checked. The four expected failures of `crates/node/tests/cluster/other_clusters.rs` show what two such clusters do.

**Test.** `test_key_of_an_earlier_release_founds_no_second_cluster_unless_that_is_allowed`.

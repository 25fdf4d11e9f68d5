# Bug 637: groups waited for a running node that could not enter without them

**Found by** simulator seeds 703292, 708203 and 710255. The independent test of suspected bugs repeated the first on real processes.

An empty node replaced a lost one, and its disk stalled while it entered the cluster. All machines then lost power. The groups waited for the new node, which ran, and logged that it reached no quorum of the controller.

**Cause.** A node is registered, and named in placements, before its map is durable. Without a map it answers no query of a rejoin, and a member sent no first map without a quorum of the controller. Damage to the log can take a map too.

**Fix.** A member admits a node whose id it already knows, from its map or from its replicas, without a quorum. The quorum keeps a dead cluster from capturing an *emptied* node, and that has a new id.
Delaying the registration until the map is durable was rejected. It would not cover a damaged log, or the nodes that `init` puts into the first map.

**Tests.** `test_node_that_has_not_stored_its_first_map_enters_again_without_a_quorum`, the test of [bug 593](7593-power-loss-during-formation.md), and the planted bug `known-node-needs-a-quorum-to-enter`.

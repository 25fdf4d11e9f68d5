# Bug 115: `remove-node` gives no warning although every group needs the node

Found by the independent test of the operator's tools: with one node emptied and another down, the removal of the second printed no warning.

**Cause.** Only removed members counted as lost, not those that were down or emptied.

**Fix.** The command asks all nodes for their replicas, and warns of each group whose other replicas that answer are no majority.

**Cost.** One query to every node, as for `status`.

**Test.** `crates/controller/tests/cluster/removal.rs`.

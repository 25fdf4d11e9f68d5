# Bug 727: `remove-node` succeeded although no node had stored the removal

**Found by** seed 769 of the simulator's [operator who follows `status`](7728-operator-who-follows-status.md).

**The trace shows** that the command went to a node that had entered the cluster while the controller had no quorum. No other node answered. The command said "is removed", and that the others would learn it from the controller, but none ever did.

**Cause.** The removal is sent to the nodes of the map, the command's own among them. A node that has yet to register is not in its map.

**Fix.** Such a node sends the removal to itself too, and reports it when it registers.

**Test.** `test_removal_through_a_node_that_has_yet_to_register_is_not_lost`.

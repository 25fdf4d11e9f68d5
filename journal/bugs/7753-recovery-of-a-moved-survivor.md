# `recover-group` was refused on a survivor that had moved

**Found by** the independent test of the last fixes. 0.2.0 has it too.

**Symptom.** Two of three nodes were lost, and the disk of the third started at a new address. `status` showed no node as up, and `recover-group` advised starting or removing the survivor itself.

**Cause.** Only the controller records a new address. Until then a node amends its map with the addresses that peers announce, but it announces none to itself. So it queried its own shards at their previous address.

**Fix.** While the controller is unreachable, an admin request first amends the map with the current addresses of the node's own process.

**Test.** `test_last_node_can_be_recovered_after_its_disk_has_moved_to_a_new_address` fails without the fix.

**Cost.** Such a request passes over the nodes of the map once more.

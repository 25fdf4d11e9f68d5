# `recover-group` was refused on a survivor that had moved

**Found by** the independent test of the last fixes. 0.2.0 has it too.

**Symptom.** Two of three nodes were lost, and the disk of the third started at a new address. `status` showed no node as up, and `recover-group` advised starting or removing the survivor itself.

**Cause.** Only the controller records a new address. Until then a node amends its map with the addresses that peers announce, but it announces none to itself. So it queried its own shards at their previous address.

**Fix.** While the controller is unreachable, an admin request first amends the map with the current addresses of the node's own process.

**Test.** `test_last_node_can_be_recovered_after_its_disk_has_moved_to_a_new_address` fails without the fix.

**Cost.** Such a request passes over the nodes of the map once more.

## Through another node

**Found by** the independent test of the operator's tools. Through another data node the recovery was refused in 4 of 4 runs, and through a gateway in 9 of 12. The refusal again advised removing the survivor.

**Cause.** A node learns a shard's new address only from a message of that shard, and a moved shard writes only to its peers and successors.

**Fix.** While the survey has silent nodes, it asks for their shard indexes at each address of `--remaining-nodes`, and at the addresses of their processes' other shards. An answer amends the map like any message.
The refusal now says to add a moved node's new address to that flag.

**Test.** `test_other_node_finds_a_moved_survivor_by_the_remaining_addresses`.

# Bug 200: `remove-node` refuses the node that every group waits for

**Found by** the independent test of the core. A node joined, all machines lost power within seconds, and that node's disk was lost. Every group waited for it, and `remove-node` answered that it was not in the cluster.

**Cause.** A group's configuration is durable at once, but a large map is stored only every few seconds. So every stored map lacked the new voter, and the controller, which had it, waited for it too.

**Fix.** `remove-node` accepts an id that the map lacks if a replica waits for it. Each node stores that removal until the controller's map shows it, and passes it to its replicas whether or not its map has the node.
It means the same as any other removal: the operator declares that node's data lost.

**Cost.** The map is what groups shards into a process, so `status` then names each awaited shard, and each needs its own command.

**Test.** `test_awaited_node_that_no_stored_map_has_can_be_removed` in `node/tests/cluster/reboots.rs`.

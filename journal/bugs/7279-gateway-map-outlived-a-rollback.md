# Bug 279: a map that outlived a rollback purged live tables

**Found by** the independent test of the operator's tools. All data nodes returned to one cold snapshot, and clients wrote again. A gateway-only node, or a data node that had joined after the snapshot, then started on its own directory.
A table that the abandoned history had deleted was purged with its new writes, as was a new table that reused such a table's id. Or the name of an abandoned table returned a new table's items.

**Cause.** A node adopted any map of its cluster with a higher version, from any peer. Versions order the maps of one history only. The same holds for the generations of routes.

**Fix.**
- Each leader of the controller first writes an epoch with a random id into the map. A version with its epoch identifies a history.
- Reports, watches and pulls carry both. The controller answers a position of another history with its whole map, which replaces the node's whatever its version. The node discards its routes and its pending removals.
- A node refuses a peer's map that contradicts its own epoch, unless it is a gateway that does not reach the controller.
- A snapshot's map is an ancestor of the abandoned one, so a restored node can still adopt that. Until the controller has answered a process, its map is therefore unconfirmed: it purges nothing, logs no deletion, and starts or ends no backup's log.
- Members pull neither the map nor routes from a gateway-only node, except the only data node of a cluster.
- The API threads drop their cached tables also if the new map has the old one's version.

The first fix had only the last two, and let a restarted gateway replace its stored map with the first whole one. A duplicate answer could end that wait early. Epochs have replaced it.

**Regressions.** The independent test of the epochs found two, each of which now has a test:
- An unconfirmed map pulled no routes, so a node that restarted without the quorums of the controller and of a root group could not reach that table's other groups. It now pulls them, and ignores a page from another history.
- A node on a disk from its one-node period replaced the maps of the two later nodes and removed them, so that all three served old data. A one-node history now yields to one in which it has grown.
  At first any history yielded whose nodes were no majority of the other's controller. The next independent test replaced two disks after a rollback, and the abandoned map then displaced the live one.

**Cost.** Each election of the controller writes one more version, and the map has up to 64 more records, in formats of version 8. While the controller has no quorum, a restarted node frees no deleted table.
Above 32 nodes, a node that hears only from gateways learns of a change at its next report.

**What that left open.** Only the controller knows which history is current, and nodes must serve without it.
- Until the controller answers it, a node uses an abandoned map for its clients, so it can miss a table or use another table's id. So does a restored node that has pulled that map.
- A rollback to a one-node cluster that had grown looks like one old disk. The abandoned map then stays, and spreads.
- The logs of a data node that joined after the snapshot are [bug 293](7293-abandoned-log-wins-an-election.md).

The safe procedure is to stop all nodes, and to empty the directory of every gateway and of every node without a snapshot, before any node starts.

**Second fix.** With [known nodes](../decisions/700-known-nodes.md), a data node executes a gateway's request only if their epochs match, and a restored node takes no later node's map.
A gateway without a controller takes the map of a data node that it knows, whatever its version. After a rollback to a one-node cluster that had grown, a gateway with the grown map is refused until it is emptied.

**Tests.** `crates/node/tests/cluster/rollbacks.rs` and `histories.rs`.
`test_map_with_other_tables_is_published_at_an_equal_version` covers the API threads.

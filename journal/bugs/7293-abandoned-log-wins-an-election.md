# Bug 293: a log that outlived a rollback won an election

**Found by** the work on [bug 279](7279-gateway-map-outlived-a-rollback.md), in a test of whole nodes in one process.

**Symptom.** Three data nodes returned to a snapshot and acknowledged new writes. A fourth, which had joined after the snapshot, started on its own directory. When two of the three later restarted, the new writes of its groups were lost.

**Cause.** Its logs had higher terms, and its configurations named the restored replicas. Raft grants a vote to a candidate outside the voter's configuration, which can be outdated.

**First fix.** A report names the map position at which its node was last a member. If that is in another history and the map lacks the data node, the controller registers it as removed.
A replica ignores the Raft messages of a removed node that is not in its configuration.

**Cost.** Such a node must be emptied before it serves again. If a node that an operator removed returns, a replica that has missed its addition does not follow it.

**What that left open.** The node can win an election before its removal has reached the voters, which needs the controller's quorum. It is not removed if the controller has had 64 elections since it reached that node's map version, or after a rollback to a one-node cluster.
Several such nodes can also be a quorum by themselves. By reading, one that stores the controller's map and crashes before its removal registers as up.

**Second fix.** [Known nodes](../decisions/700-known-nodes.md) replace the first: a restored node ignores the later one without the controller, which refuses to register it. That entry has the remaining limits.

**Reopened** by the reproduction of the stated limits on real processes. Two later nodes were a quorum, and served the abandoned values without a warning. In two other cases a restored node took a later node's map, and new writes were undone:
it had been stopped since its snapshot, or the abandoned history had removed all other restored nodes.

**Third fix.** The [stamps](7420-rollback-omits-a-node.md) let a later node prove that the restored nodes were rolled back, which ends the first two cases. In the third, the later nodes meet one old disk whose other voters they have removed.
That is also an ordinary restore, which they must repair. So the operator names the new history with `--history`, and a node that has proof of a rollback stops serving if the rolled-back peer has a name that is new to it.

A name without such a proof stops nobody. The flag can therefore stay in a unit file, or reach the nodes in a rolling restart, and a new node needs none.

**Fourth fix.** Without the flag, the later nodes of the third case went on serving although the restored ones were running and reachable, and `status` showed no conflict. They ask no removed node, so they saw one old disk.
But a single old disk whose other voters are gone has no leader. A rolled-back peer now reports the groups in which it has one, and their removed voters count as rolled back.
`test_later_nodes_refuse_clients_once_the_nodes_that_they_have_replaced_serve_again` failed before. A first version counted any voter that the map lacks, which by reading would have stopped a node that was down while the cluster grew.

**A failed attempt at the rest.** If the one common node starts while the other restored nodes are down, it is repaired into the abandoned history. A variant that stopped the later nodes for any old disk whose other voters are removed made the expected-failure test pass.
It also stops a whole cluster for one ordinary restore, because the two executions are the same for their first five seconds: `test_old_disk_whose_other_voters_are_removed_is_repaired` is that prefix.
The later start of the other restored nodes equals that of removed machines from old images, which must stop nobody (`test_removed_nodes_on_old_disks_do_not_stop_their_cluster`).

**Limits.** Later nodes that reach no restored node go on serving. The third case remains without the flag, and can remain if the later nodes get the same name; `test_unnamed_history_stops_later_nodes_that_have_replaced_the_restored_ones` shows it, and is expected to fail.

**Tests,** in `crates/node/tests/cluster/rollbacks.rs` and `histories.rs`:

- `test_data_node_that_joined_after_the_snapshot_is_refused_and_wins_no_election`
- `test_data_node_that_joined_after_the_snapshot_wins_no_election_while_the_controller_is_down`
- `test_later_node_is_refused_and_keeps_its_data_until_it_is_emptied`

`incomplete_rollbacks.rs` has those of the third fix.

# Nodes of different histories exchange no data

**Problem.** An old disk can start a second history with the same cluster id, node ids and Raft terms, and Raft then merges the two.
A copy of a one-node cluster undid the writes of the grown cluster ([bug 12](../bugs/7012-old-disk-leads-alone.md)). After a rollback of all disks,
a later node won an election ([293](../bugs/7293-abandoned-log-wins-an-election.md)), and a gateway used table ids of the abandoned map
([279](../bugs/7279-gateway-map-outlived-a-rollback.md)). The earlier fixes let the controller decide, which leaves open all the time in which it has no quorum.

## Options

| Option | Result |
| --- | --- |
| The controller registers a later node as removed, and a grown map replaces a one-node map | It was the released design. The removal comes too late without a quorum, and the replacement is what let the copy's log in. |
| A timeline id in each frame, and a diverged node exits | In a random model it blocked after repeated power losses, and a one-node copy could stop the real cluster. |
| A node accepts only the nodes that it knows | Chosen. A restored disk has never heard of the later nodes, so it needs no controller to refuse them, and nothing changes between known nodes. |

The rules are in [the manual](../../docs/internals/control-plane.md#histories). The model had no shards, relays, migrations or transactions, and these needed more:

- **Shards.** With a state for each shard, one shard of a copy could lead alone while another, still `Rejoining`, took the grown map and passed it on.
  So only shard 0 has that exception, and the others become `Active` only after it has, with its map.
- **A new shard** of a restored process gets its first map from shard 0. As `Confirmed`, it took a later node's map. It starts as `Active`.
- **The header needs the epoch's last version,** not only its id. Otherwise a sender that has left an epoch matches a receiver that stayed in it for longer.
- **A read through a follower** carries the gateway's epoch to the leader, because the follower's map can precede the fork.
- **Migrations** need a known sender. Until the restored controller starts its epoch, the abandoned map still descends from the restored one.
  For the same reason a one-node cluster executes no other node's request before its own controller has answered it. Both rules are reasoned, and have no test of their own.
- **A replaced map** also discards the unsent frames, whose headers are written last. A pending write waits for its deadline before it ends as unknown, since a try can be in flight.
- **Reports and watches** pass the epoch check, because their answer is what replaces a gateway's map. A refusal is `NotLeader`: any other reply would pin the node's router to a copy's controller.
- **A first snapshot that comes too early is dropped,** not refused, because a refusal costs two election timeouts.

Three exceptions keep waits from becoming permanent:

- A `Rejoining` one-node cluster takes a gateway's map that shows its growth. Otherwise nobody could remove a new node that died before the map was stored.
  A gateway's newer map without another data node no longer delays it.
- A removed node's query for a report is answered if the epochs match, because a group can need that node for its majority.
- A later node that has no replica and is not in its own map gets the controller's map, and then joins as a new node.

**Deleted:** the registration as removed, the replicas' check for removed senders, and the replacement of a data node's map by one that supersedes it.

**Cost.** Each frame has 16 more bytes. A rejoin has one more sync, or two in a further shard. A rebooted node waits if every node that it knows is down.

**Evidence.** The simulator's seeds from 1,000,000,000 on restore a one-node copy, roll back all disks, or restart an original after its copy. Before this design, 6 of the first 12 failed, one with a lost item. With it, the first 300 pass.
With one rule disabled at a time, one of the first three seeds fails: a torn transaction if a superseding map replaces the copy's, items in the wrong table
without the epoch check, and an abandoned node that a restored one follows or lists if unknown senders or maps are accepted.
One failure was the scenario's own: a write to the copy was still pending when the copy, which had not led yet, joined the cluster.

## Limits

In each row, a node gets the same input in both executions and must serve in the second.

| Harmful execution | Harmless execution | Remedy |
| --- | --- | --- |
| A one-node copy starts without `--join` while its peers are down, and serves old data. | A one-node cluster reboots. | Use an empty disk. |
| A machine is restored with its memory. | It was paused. | The same |
| A node has been stopped since the snapshot, so the rollback leaves its marker valid. It takes a later node's map, and passes it to the other restored nodes. | Its process was stopped while the cluster grew, and its other peers are down or have older stored maps. | Empty the later nodes first. |
| The later nodes are a majority of a group, and serve it to their own clients and to a gateway with their map. | The other nodes are down, and the group has failed over. | The same |
| The abandoned history had removed or replaced all other nodes of the snapshot, and the remaining one takes a later node's map. | It reboots after all its peers were replaced. | The same |

Between known nodes no frame is dropped for its epoch. So these rules do not detect a rollback that leaves out a node of the snapshot. The stamps of [bug 420](../bugs/7420-rollback-omits-a-node.md) do, and they also narrow the last three rows.

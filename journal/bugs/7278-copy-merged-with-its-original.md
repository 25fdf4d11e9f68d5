# Bug 278: a copy of a cluster merged with the running original

**Found by** the independent test of the operator's tools. Three directories were copied and started at new addresses, with the same cluster key and a `--join` list of their own.
In 6 of 7 runs the original lost acknowledged writes, up to 553, or failed every request for 40 s.

**Cause.** A copy has the cluster id and node ids of the original, and dials the addresses of its stored map. Peers take a known id at a new address for a node that has moved.
Two processes then acted as one Raft member.

**Fix.** If the stored map has another address for a node, the node dials that address before it sends or receives a frame, and exits if its own id answers.
It records the refusal in the file `duplicate-node`, because systemd restarts it every second, and it would pass at the original's next restart.
The manual now requires a new cluster key for a copy.

**Cost.** A node that has moved starts 3 s later if its previous address is silent. That wait counts towards the 1-4 s for which its first shard defers requests until its join addresses answer.
A handshake reply that opens no session is followed by a frame with the node id, which earlier releases never read. A start at an unchanged address does nothing new.

**Still open.** A copy whose original is down, still starting, unreachable or no longer at the stored address cannot be told from a node that has moved, and is accepted.
So is one whose stored map lacks its own node. Such a copy also captures the running gateways, and the original can start beside it. A later check could not tell which of the two must exit: after a move, the one at the old address is stale.

**Tests,** in `crates/coppicedb/tests/process/copied_cluster.rs`:

- `test_copy_of_a_running_cluster_is_refused_until_it_is_separated`
- `test_nodes_move_from_addresses_that_are_closed_silent_or_held_by_another_node`
- `test_copy_that_starts_while_its_original_is_down_stays_separate` is expected to fail.

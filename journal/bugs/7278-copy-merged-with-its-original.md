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

**That fix was not enough.** A copy whose original was down, still starting, unreachable or no longer at the stored address was accepted, and captured the running gateways.
A directory is now [bound to its address](../decisions/710-bound-address.md), which refuses all those copies. That entry also has the case that remains a limit.

**A copy that kept the key** was still accepted while its original was down, as the review of the stated limits pointed out. The procedure for a copy has `--moved-from` too, so one forgotten step sufficed.
A directory now stores its key's fingerprint. If that is unchanged, a move needs another data node of the stored map to answer at a join address, or `--confirm-move`. The join addresses of a copy are other copies, and none of them can be the first to answer.
Asking any node of the map was rejected, because the copy of the one stopped node would pass. The map is asked only if the node has no other join address.

That costs one flag when all nodes move at once. A node that moves while its peers are down exits until one runs. A cluster without a second process needs no flag, since its copy has nobody to capture.

A copy of one stopped node that joins the running ones has exactly the input of a move, so `test_copy_of_a_stopped_node_is_refused_although_it_joins_the_running_ones` is expected to fail.
A directory that only release 0.2.0 has opened has no fingerprint. It is accepted as before, because the documented copy with a new key would otherwise be refused.

`test_copy_with_the_old_key_is_refused_while_its_original_is_down` fails without this fix. `test_nodes_move_from_addresses_that_are_closed_silent_or_held_by_another_node` moves all nodes at once, so its first node now has the flag.

**Tests** are in `crates/coppicedb/tests/process/copied_cluster.rs`.

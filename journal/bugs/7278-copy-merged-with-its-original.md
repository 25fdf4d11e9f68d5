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

**Tests** are in `crates/coppicedb/tests/process/copied_cluster.rs`.

# A cluster key founds one cluster

**Problem.** Bugs [10](../bugs/7010-init-founds-second-cluster.md), [55](../bugs/7055-dead-cluster-recruits-emptied-node.md) and [272](../bugs/7272-later-table-in-a-dead-cluster.md) all need two clusters with the same keys.
Nodes guessed which of the two was current from join addresses, leaders and the dates of tables. Each guess fixed one case and left another, because emptied nodes hold no evidence of the first `init`.

**Decision.** The operator holds that evidence. `keygen` writes an init token, and the cluster key file has its SHA-256, so a node can verify the token but not present it. `init` then runs these steps:

1. It asks a waiting node for an *offer*: a random cluster id that exists only in the memory of that process. This also verifies the token, so a wrong token is not spent.
2. It appends the id to the token file, and syncs it.
3. It asks that process to found the cluster with that id. A repetition sends the same id.
4. After a failure, it asks the process to withdraw the id, and unbinds the file only if the process confirms that it never used the id and never will.

| Option | Result |
| --- | --- |
| `init` chooses the cluster id, and any waiting node accepts it | Rejected. A repetition on emptied seeds would found a second cluster with the id of the first, and Raft would merge the two. |
| Bind the token to the node id of the initiator | Rejected. It survives a restart, but also a snapshot of the waiting node's disk, from which the token founds a second cluster. |
| Delete the token once `init` has succeeded | Rejected. A lost response leaves it unspent. |
| Bind it to an offer of one process | Chosen. Without step 4, the usual first mistake would cost new keys on every machine: a wrong `--join` list, which is corrected by a restart. |

**Cost.** If `init` is interrupted and its node restarts before it has founded the cluster, the token is lost, and the still empty cluster needs new keys.
A test that founds a cluster in every run would have to distribute keys each time, so `keygen --no-init-token` writes a key of the earlier kind.

The file is changed in place under a lock, and not replaced by a rename, which would leave the target of a symbolic link unspent. The digest is on the same line as the key, so that a copy of "the key" includes it.

The rules of `split_brain.rs`, `admission.rs` and `replacement_check.rs` all stay. Clusters without keys and those with earlier keys still depend on them.

## The limit

A replacement can still get the old keys: from a key without a token, or from a copy of an unspent token. These two executions then give the old nodes the same input:

1. The seeds have lost power. The other nodes restart, and must serve the groups that have a quorum.
2. The seeds hold a replacement with the same keys, behind a network partition. The other nodes restart, and clients reach them.

The remedy is `coppice keygen` for each cluster. `test_replacement_with_a_new_key_is_unaffected_by_the_nodes_of_the_replaced_cluster` tests it for nodes, and
`test_derived_certificate_is_valid_for_its_names_and_its_cluster_only` for clients.

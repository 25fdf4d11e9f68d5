# Bug 55: an emptied node joins a dead cluster

Found by the independent test of suspected losses. Two nodes of a replaced cluster ran again, and pinged their old peers' addresses. An emptied node of the new
cluster, whose peers were silent for a second, entered the old one, returned its values and acknowledged writes to it.

**Cause.** A waiting node took the map of any sender.

**Fix.** `controller/src/agent/admission.rs`. A member gives a waiting node its first map only while it reaches the controller's quorum. Since a dead cluster can still have that
quorum, the node also needs a join address in that cluster, unless `init` reserved it for the cluster, or most of its join addresses are waiting too.
The other shards of a process follow shard 0. Bug 151 tightened this rule.

**Cost.** No new or emptied node joins while the controller has no quorum, not even as a gateway. An emptied node whose `--join` addresses are all gone waits until the list is corrected.

**Tests.** `test_emptied_node_does_not_enter_a_dead_cluster_while_its_peers_are_silent` in `crates/node/tests/cluster/other_clusters.rs`.
`test_removal_without_a_quorum_reaches_a_node_that_the_map_lacks` made its node by a join without a quorum, which is this bug. Its node now joins
just before the quorum's loss is noticed, and the assertions are the same.

## Restarted nodes of the replaced cluster

Two old nodes that held a group's quorum returned old values and acknowledged writes after a restart, although the new cluster ran at their join addresses.

**Cause.** They served at once, and met the new cluster only through a ping of their successors, or after 3 s without a controller.

**Fix.** `controller/src/agent/replacement_check.rs`. A node that starts with a stored map probes its join addresses, and defers clients' requests until each has answered or refused the connection.
The answer of another cluster brings the verdict. Deferred requests keep their order and deadlines and have not been sent anywhere, so they are like requests that arrived later.

**Cost.** One round trip after each start, or 1 s if a join address is silent, or 4 s as below. Each node connects to its join addresses after a restart, as at its first start.

**Two cases that a review of this file's argument found.** The old nodes could tell both from a power loss of the seeds.

- The new cluster answered, but lacked a leader, as it does when a whole site restarts. The old nodes served all 400 requests of a test. A cluster that lacks a group now also yields to one that holds most of its join addresses,
  unless only it has tables or the other is displaced itself. `init` needs every join address, so that cluster is the later one, except as in [bug 271](7271-dead-seeds-stop-replacement.md), and of two clusters with one list only one can hold most of it.
- One lost SYN packet outlasted the wait of 1 s. The wait is now 4 s while no join address is known to be a member and a group has no leader. A longer one would let the deferred requests expire.

Both changes only refuse or defer requests that were not sent, so they put no data at risk.

**No fix is possible for the rest.** In one history the three seeds have lost power, and the other nodes restart; they must serve the groups that have a quorum, and admit an emptied node if the controller has one.
In the other the seeds hold a new cluster behind a partition or are down too, or that cluster has other addresses. The old nodes have the same disks and get the same messages in both.
Waiting for the seeds without a timeout would stop every restarted node of a healthy cluster while one seed is down.
If neither cluster has all its leaders and only a minority of the seeds answers, each side sees the same as a live cluster whose other seeds are down, beside a dead one that has kept a seed.

**Tests.** In `other_clusters.rs`: `test_restarted_nodes_of_a_replaced_cluster_serve_no_request`, which served 4 requests before the fix, and `test_restarted_node_serves_although_its_join_addresses_are_silent`.
The two later cases are `test_restarted_nodes_of_a_replaced_cluster_serve_no_request_while_its_replacement_restarts_too` and `test_restarted_nodes_of_a_replaced_cluster_wait_for_join_addresses_that_answer_late`.

The [init token](../decisions/711-one-init-for-each-key.md) now gives a replacement its own keys, so the old nodes can neither admit its nodes nor accept its clients. That entry has the tests, and the case that remains a limit.

# Bug 592: groups wait for the shards of a removed node

**Found by** simulator seed 201475 ([entry 1080](../decisions/1080-the-last-campaign.md)). Six groups had no leader from about second 10 to the end.

**The trace shows** that the disk of a node with three shards was erased at 5.2 s, and that two other nodes lost power between 8.3 and 10.6 s. Their rejoins awaited the erased node's second and third shards.
The operator removed that node at 9.5 s, and 210 more times. Each request reported success, but `status` still listed the node as down, under the address of its second shard.

The independent test of membership showed two more cases on real processes. A node of two shards had joined so recently that no stored map had it. And a removed node that was started again after a reboot, as the command advises, restored no quorum.

| Cause | Fix |
| --- | --- |
| If the map lacked shard 0, the command removed only that id. In the seed, the record of shard 0 was missing while those of the other shards remained. | It also removes the silent shards of that process. |
| The command removed only the shards that its own node's map had. | The controller removes a shard of a removed process that has been silent under its current leader. |
| Without a controller, a removal reached only the nodes that answered the command, and never a removed one. Their rejoins kept waiting. | A node that cannot reach the controller repeats its pending removals to the peers of its replicas. |

A first version removed every shard of a removed process at once. But a shard can outlive the directory of its shard 0, and then registers under another process. Only the controller can tell that it is silent.
The second version let every node remove such a shard once its confirmed map showed it as down. The independent test of the operator's tools showed that this was a regression: a node that has run since before the controller lost its quorum has a confirmed but outdated map.
It removed a shard that ran with its data beside a new shard 0, and that node never became ready again. Requiring a reachable controller would not suffice, since a new leader's first update can precede the shard's first report.
`test_removal_of_a_lost_first_shard_spares_a_shard_that_has_yet_to_report_its_new_process` shows it. After an election, the removal of such a shard now takes up to one down timeout longer.
Writing the map at once for each new node was rejected: it would narrow the window, and a stalled disk would open it again.

If no node's map has either shard, and the controller itself waits for the second, `status` names that shard, and it needs a `remove-node` of its own.

**Tests.** `test_removal_of_a_process_covers_the_shard_that_no_stored_map_has`, `test_removed_node_that_has_rebooted_learns_of_the_other_removal_and_restores_the_quorum` and `test_node_that_was_down_at_a_removal_learns_of_it_without_a_controller`.

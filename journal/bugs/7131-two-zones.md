# Bug 131: with two zones, the loss of one stops groups

**Found** in entry 400. Partly fixed.

**Two zones: no fix is possible.** Each zone cannot tell the other's loss from a cut between them. If both served in that state, they would diverge, so at most one survives the other's loss.

**The drain of a zone's last node: no longer a dead end.** The move would leave two of three voters in one zone, so it must not happen unasked. The command did not say that it would wait, and the only advice was to stop and remove the node,
which leaves its groups with two replicas for a while. The response now has the warning, and names a way that keeps three: restart the zone's nodes with the `--zone` of a remaining one.

**A lost zone is still repaired only after its nodes are removed.** Three designs were judged, and none was built.

| Repair | Why not |
| --- | --- |
| A third voter in a surviving zone | That zone alone acknowledges writes, so its loss destroys them. Entry 400 lost groups in this way. |
| Two more voters, one in each surviving zone | It is safe while the zone is away. The way from five voters back to three passes through four, two of which share a zone, so a group that survived the loss of any zone would cease to. It needs a joint consensus of several changes, and a new format of configurations. |
| A learner in a surviving zone | It adds a copy, but is in no quorum, and cannot be promoted once a second voter is lost. |

**Tests.** `test_drain_of_the_last_node_of_a_zone_names_the_way_to_finish_it` in `controller/tests/cluster/failure_domains.rs`. `test_replicas_of_a_lost_zone_are_rebuilt_without_an_operator` beside it, and
`test_cluster_of_two_zones_survives_the_loss_of_either` in `node/tests/cluster/known_issues.rs`, are expected to fail.

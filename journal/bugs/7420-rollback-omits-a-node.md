# Bug 420: a rollback that left out a node mixed two states of the cluster

**Symptom.** Five of six nodes returned to a snapshot, and the sixth then started on its later disk. In two of four seeds, 6 or 4 of 24 tables had their later value
and most others the earlier one, so a trade between them is torn. In all four, some groups waited for replicas that their restored members had never had.
By reasoning, the sixth node's logs can also win an election in a group that it joined after the snapshot, and undo new writes.

**This is a limit, and is not fixed.** The guarantees cover the rollback of one disk at a time, or of all disks. Here are the two pairs of executions that a node cannot tell apart.

| Group | Harmful execution | Harmless execution | What both require |
| --- | --- | --- | --- |
| The omitted node is no member | All three members return to the snapshot. | Their three machines lose power, while another node is down. | The group serves without that node. |
| The omitted node is a member | The other two return to the snapshot. | They lose power and miss nothing, or one of them is restored alone. | The group takes that member's later log, which has acknowledged writes. |

Each group thus does what it must, and together they hold two different times. A migration between the two kinds of group also leaves a range with two owners.

| Option | Why it fails |
| --- | --- |
| After a reboot, wait for every node of the cluster, and not only for the group's members. | One machine that does not return from a power loss would stop every group. |
| Refuse a known node whose map has another history. | A map does not identify a disk. A restored node takes the omitted node's map, which descends from its own until the restored controller starts an epoch, and would then be told to empty itself. If the omitted node is a member of the controller's group, there is only one history of the map. |
| Put a random epoch in each group's log, or raise terms to the wall clock after a rejoin. | That stops the election, but neither the mixture nor the second owner of a range, whose route has the higher generation and hides new writes too. |

The first guess was that the election was the whole problem, and that a comparison of maps could solve it. The reproduction showed the mixture, which needs no election.

**Remedy.** Keep that node stopped, run `coppice admin remove-node`, and empty it. `status` names it as the node for which groups wait.

**Test.** `test_rollback_that_left_out_a_node_is_complete_once_that_node_is_removed_and_emptied` in `crates/node/tests/cluster/rollbacks.rs`.

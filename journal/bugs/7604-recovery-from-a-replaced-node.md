# Bug 604: `recover-group` restarted from a node that was replaced long ago

**Found by** the independent test of membership, on real processes.

**Symptom.** A of A, B and C lost power, and D replaced it. B and C were then lost, and A was started, as the manual says. Through A, the command restarted every group from A, with 20 of the 520 items that the running D had. Through D it was refused.

**Causes.**

1. The survey asks only the nodes of the map, and A's map lacked D.
2. A rebooted node took an unknown node's map only until its first rejoin ended. The removal that allowed it to take the map also ended the rejoin.
3. Nothing made D contact A. A shard pings two successors in the order of the ids, and those can all be lost. By reading, this is why the test's control failed once without a reboot.
4. Through D, A's obsolete replicas counted as able to elect a leader, since A accepts no removal from a node that it does not know.
5. The same kind: the command chose the newest *intact* replica, so a damaged block on D would have selected A without a word.

**Fix.**

- A node that does not reach the controller pings two of the nodes that its map shows as down in each interval. A process that has never reached the controller gives those pings 4 s.
- Once removals have ended the controller's quorum, a node that knows no remaining peer takes an unknown node's map in any disk state, if it descends from its own.
- The survey is refused while a node has a newer map than the surveying one, or is in contact with an unknown node that has one. Its own id in `awaited_known_nodes` carries that fact, so no message has changed.
- A replica that the newest one no longer lists as a member blocks nothing. The newest replica is the only candidate.
- The survey forwards its node's removals to the nodes that have missed them.

**Tests.** `test_recovery_through_either_node_starts_from_the_replacement_and_not_from_the_replaced_node`, `test_replaced_node_that_has_finished_its_rejoin_takes_the_map_of_its_replacement` and `test_recovery_is_refused_while_an_unknown_node_makes_contact`.
In the simulator, `test_recovery_beside_a_replaced_machine_keeps_the_writes_of_its_replacement` runs the case under load, with gateways and with reboots during the commands.

**Failed attempts.** The first version refused for any unknown contact. Then 21 of 55 simulated recoveries never ended, because emptied nodes had taken the survivor's own map and could not register. A node has a replica only once its map lists it, so only a newer map matters.

The report suggested delaying the end of the rejoin while an unknown node has a newer map. That needs a timeout for maps that never descend, and does not help if D starts a second later.

**Cost.** The command waits up to 4 s on a node that has just started. While the controller is unreachable, each process sends up to four more pings a second.

**A second case.** The independent test of the operator's tools showed that this fix missed a controller that still has its quorum on two new nodes. Those reach it, so neither pinged A, unless A was one of its two successors.
The command through A again kept 20 of 520 items. `status` through D then counted A's leaders, which refuse D's requests, and showed no unavailable group.
Now each member of the controller pings every data node that is down, twice a second. Letting all nodes do so would open a connection from each of them to every node that returns.
A node names no leader to an unknown data node of another history. The tests are `test_replaced_node_learns_of_a_controller_that_has_its_quorum_before_a_recovery` and `test_status_counts_no_leader_that_was_recovered_in_another_history`.

**A third case.** The same test removed A after its replacement, as the manual says, and later sent the commands to the repaired A, which could not know of its removal. That kept 20 of 520 items too, and this entry had listed it as a limit.
While a group has no leader, the same nodes now ping the addresses of removed nodes (`test_recovery_through_a_removed_node_starts_from_its_replacement`). A healthy cluster still leaves those addresses alone, since other machines can have them.

**A fourth case.** If the network separated A from all new nodes, the command started a second history from A. This entry had listed that as a limit, since A's input is the same as if D had never joined.
The operator's input need not be. If the controller is among the lost groups, the command now needs `--remaining-nodes`, and every address in it must answer as a member. The refusal lists no address, so that nobody copies an old map.
The same kind needed no unknown node: A's map had D as a drained node without replicas, so the survey did not wait for it. Without a controller, every data node of the map must now answer or be removed.

| Option | Why it was not chosen |
| --- | --- |
| Require the list only from a node that has restarted since it last reached the controller. | A node that a partition has cut off keeps running while it is replaced. |
| Require an answer from each `--join` address. | A was configured before D existed. |
| Require the list for every recovery. | A controller with a leader has registered every node, and a cluster can have a thousand. |

The cost is one more flag, and a recovery of the controller now needs the removal of every data node that stays down. The flag is a field of the admin API only, so no format has changed.
The tests are `test_recovery_through_a_node_that_is_cut_off_from_its_replacement_is_refused` and `test_recovery_of_the_controller_waits_for_a_silent_node_that_had_no_replica_in_the_map`.
The other tests name only the node that gets the command, so they still check that the survey finds the rest. The finders' scripts that lose the controller need the flag now.

**Limits.**

- A rollback of all disks can lose the controller's majority before that has elected a leader. If the operator then removes all other restored nodes and leaves a later node running, the last one takes that node's map. Its input is the same as A's.
- If two rebooted nodes have both missed D, neither takes its map. The command through them is refused, and works through D for the groups that D has. If they have the only replica of another group, one of them must be removed first.
- If the network separates A from D, and the operator leaves D out of `--remaining-nodes`, the command starts a second history. `status` through D then shows the unavailable groups, but no conflict.
  A has the disk, the command and the messages of a cluster that D never joined, whose recovery it must accept. `test_recovery_is_refused_although_the_operator_omits_a_replacement_that_is_cut_off` is expected to fail.

**Why the last limit has no fix.** `test_recovery_from_a_node_that_was_down_and_was_not_replaced_is_accepted` is the same execution until A stops, so A has the same disk. A then gets the same commands, and no message in either test.
Any rule on A therefore gives both the same answer, and a refusal would leave the only copy of the data unused. A rule on the other nodes would have to act before A's input can differ.

| Option | Why it does not help |
| --- | --- |
| Require every member of the survivor's configuration and map to be named as remaining or lost. | That is already so: B and C must be removed by their ids, and every other data node of the map must answer or be removed. D joined after A's last write, so it is in neither. |
| Ask for the number of nodes, or for the lost nodes too. | An operator who has forgotten D gives the answers of the cluster without D. |
| Refuse a survivor that has long been down. | It has been down equally long in both tests, and a partition needs no downtime. |
| Let no node join until every member has stored its id. | A is down when D replaces it, so no lost machine could be replaced. |

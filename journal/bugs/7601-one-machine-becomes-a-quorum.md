# Bug 601: a move made one machine a quorum

**Found by** the independent test of membership, on real processes.

**Symptom.** Node C was down, and node A rebooted with fewer `--threads` and got a correct `trust-disk`. Six of 13 groups then had two of their three voters on A.
With B down too, A acknowledged six writes, and a rollback of its disk lost them all without a report.

**Cause.** A group with two voters used a joint consensus only if its placement had two nodes. With three, the new shard became a third ordinary voter.
The only check of a step was that the group keeps the fault tolerance that it has, and two voters have none. The old shard then stayed, because it waited for a voter on C.
That check was about availability. No rule was about durability, so the special case for two nodes covered one instance of it.

**Fix.** `is_change_allowed` refuses every step after which a process, machine or zone is a quorum that was none before, unless the placement gives it a majority.
Unlike the rule on fault tolerance, the leader never gives it up. It replaces the special case: a learner is promoted in whichever of the two ways is allowed.
It also covers removals, such as that of a lost voter from four, of which two share a zone.

- An exchange counts with its result. Otherwise the leader could start one that it may not end.
- A surplus voter leaves at once if a voter of the placement is in its process. That repairs the groups that 0.2.0 has left in this state.
- No record or message has changed. A leader of 0.2.0 can still take the old step until it is upgraded.

**Tests.** `test_no_machine_is_a_quorum_while_a_group_that_has_lost_a_voter_moves_within_a_machine`, `test_second_voter_of_a_process_leaves_while_a_node_of_the_placement_is_down`, and one that sets 6,000 random placements of one to five nodes.
The simulator now checks every configuration of every active group, the controller included.

**Cost.** A group whose placement gives a domain the majority, as with two zones, takes that step only once its leader has had an update from the controller. A new group can wait up to about two seconds for that in a small cluster.
Two voters on each of two machines cannot become one on each, since any three of them have a quorum on one machine. They stay four until a third machine is up.

**Failed attempts.**

- The report suggested that a replacement should ignore the placement's nodes that are down. That would drop a working replica in another process for no gain in durability, so it applies only within a process.
- The first version stalled twice in the random test, in an exchange whose two ends were both surplus. The leader waited for a safe removal that it could take only after the exchange,
  and for a handoff although no voter was in the placement.

**Two ids of one process.** Seed 336 failed the new check on one build and passed on the next, and was first left untraced. Seed 857 then failed in the same way. A node had returned with an erased disk and a new id.
Its machine had the majority of the placement, so only the rule for a process applied, and that compared process ids. The leader exchanged a live voter for the new id, and kept the old one, so two of three voters had one address.
The old id no longer ran, so that process could acknowledge nothing alone. The rule now compares addresses too, which takes no judgment of whether an id can return (`test_two_ids_of_one_process_do_not_become_a_quorum`).

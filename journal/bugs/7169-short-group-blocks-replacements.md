# Bug 169: a group that waits for its third replica moves no other

**Found by** the independent review of a later part of the fix of bug 5, which caused it, by reading.

**Cause.** A replacement within a short placement made the leader drop a voter that spread the group, so the planner now fills the placement first. That can wait without limit for a machine that is down.
A drain or a full disk on another member then waits too, although a node of the same machine could take over.

**Fix.** The planner waits only while an available node could be the missing member. Otherwise no replacement competes with it.

That makes a group of two voters replace one within its machine. As three plain voters, the two on that machine would be a quorum, and could acknowledge a write that no other machine has.
So the move is an exchange, whose quorum is all three. That is the joint consensus of other moves, and each of its quorums contains one of the configuration before and after it.

**Cost.** For the few entries of that exchange, the group needs the new node too: it stops while that node is down, and needs a salvage if its disk is lost just then. A group of two already depends in that way on each of its voters,
and the new node is usually on the machine of one of them. The other two then hold every acknowledged write, whereas plain voters could lose some.

**Tests.** `test_drain_within_a_machine_proceeds_while_a_short_group_waits_for_another_machine` in `controller/tests/planner/failure_domains.rs`, and
`test_no_machine_is_a_quorum_while_one_of_two_voters_moves_within_its_machine` in `replica/tests/cluster/concurrent_moves.rs`.

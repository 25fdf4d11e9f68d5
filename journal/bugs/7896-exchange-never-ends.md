# Bug 896: an exchange of voters never ended

**Found by** simulator seed 803511, on commit 55ccdd2c.

**Symptom.** A group with three voters on three machines was reported healthy. One machine was destroyed six seconds later, and the group never had a leader again, not even after `remove-node`.

**Cause.** The group had two voters, and was exchanging one of them, which is a joint configuration of Raft. The planner then gave it a placement with both ends of that exchange.
An exchange ended only as a part of another change, and no change was left to make. Both halves of the joint configuration had two voters, so every quorum needed all three replicas.
The fix of [bug 601](7601-one-machine-becomes-a-quorum.md) had covered the case in which both ends must not stay, and missed the one in which they may.

**Fix.** A leader ends an exchange once all voters are in the placement. The step passes the same checks of quorums and fault tolerance as any other.

**Tests.** `test_exchange_ends_if_the_placement_gets_both_of_its_ends` times out without the fix. The tests of random placements had missed the bug, because a group with a running exchange counted as converged. It no longer does.

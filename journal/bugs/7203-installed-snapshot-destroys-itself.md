# Bug 203: a new replica destroys itself unless it is added within a second

**Found by** the independent test of the core, by reading. In a directed test, a delay of 2.5 s made a node install the same snapshot four times.

**Cause.** A replica without a leader asks the members whether it was removed. One that has yet to be added gets the same answer.

**Fix.** A replica that is not in its own configuration stays while its node is in the placement. It has no vote, so keeping it changes no quorum. The first chunk of another snapshot still destroys it, and so does a report once the placement changes.

**Cost.** None.

**Test.** `test_installed_snapshot_outlasts_a_leader_that_cannot_add_it_at_once` in `replica/tests/cluster/member_health.rs`.
The setup of `test_destroyed_replica_still_answers_rejoin` relied on this bug. It now destroys its replica by a change of the placement, and asserts the same.

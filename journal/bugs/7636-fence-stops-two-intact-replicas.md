# Bug 636: a fence stopped two intact replicas of three

**Found by** the independent test of membership, and by simulator seed 704730. The independent test of suspected bugs found the second part.

## The fence was never lifted

C is down, and A and B lose power. The operator trusts A's disk, B fails, and C returns. A and C ran with current disks, and no group served. No command and no restart helped.

**Cause.** A had [fenced](../decisions/850-resume-tokens.md#trust-disk) C: as a leader it sent C nothing, and removed it. That removal needed C's acknowledgment, and only A had a log that could win an election.
The fence also stayed on every follower, so it could stop a group long after the command.

**Fix.** Entries and snapshots cannot harm a fenced member, because it accepts them only where they fit. Only its acknowledgments can be false. So a leader now sends it both, and counts none of its acknowledgments.
Every replica with a fence asks the fenced members for their logs at each tick. It lifts the fence once they have its own term and a prefix of its own log. A leader removes a fenced member only if that is silent or has committed an entry which the leader lacks.
No message or record has changed, so a member of release 0.2.0 is handled in the same way.

| Rejected option | Why |
| --- | --- |
| Lift the fence once the member's *committed* position is in the leader's log | The member can learn afterwards, from another absent member, that its remaining entries are committed too. And after a reboot, the leader's log usually begins behind that position. |
| Lift each member's fence by itself | With five voters, another absent member can lead a later term with the trusted disk's forgotten acknowledgments. |
| Never remove a fenced member | A replica that joins later would lead without the fence. |

**Cost.** A silent member is removed half an election timeout later than before. A fenced member that is behind the leader's memory gets a snapshot, although spill files could update it.
If the claim was wrong and the group needs the fenced member, the group still waits for its other members, since that member's history differs.

**A new failure of the simulator.** A removal that was proposed while the member was silent can commit after its return. Seed 1000120 then counted it as a healthy voter that was dropped.
The check now counts a voter only if it also answered when the change was proposed.

**A gap in that fix.** The independent test of the operator's tools removed C and then started it, as `remove-node` advises. Replicas asked no member of a removed node, so its fence stayed.
It answered heartbeats and was never checked, so its leader also changed no member for as long as it ran. Such a member is now asked too, and delays only the end of its own fence (`test_fenced_member_of_a_removed_node_counts_and_is_replaced`).

**A regression beside release 0.2.0.** The same test trusted an upgraded A beside an old B, and C returned. A lifted its fence and kept C's replica, but B never lifts one. When A later crashed, B won elections and sent C nothing.
Every frame names its sender's latest format version, so a replica knows whether another member runs that release. As a leader it then replaces the members whose fences it has lifted, as soon as its quorum can do without them.
The first attempt kept the fence unless the quorum needed that member, but B is usually still rejoining at that moment.
Doing so throughout format version 9 was rejected, because it would bring bug 594 back to clusters without an old node. The lifted fences are only in memory. If A restarts before the replacement, or C leads, B keeps its fence until it is upgraded.
The tests are `test_leader_replaces_a_fenced_voter_beside_a_member_whose_release_keeps_its_fences` and its neighbour.
Seed 3000000047, which mixes releases, reported that replacement as the loss of a healthy voter. The group does have two voters until the snapshot has arrived, which is the cost of that choice.
The check now counts a voter as lost if the leader has lifted its fence and another member has run the old release. In every other case, and so in all seeds of one release, it is unchanged.
The independent test of this fix found that exemption too wide, because it outlasted the upgrade. It now ends when that member activates format version 10. It still covers the time between the member's upgrade and that activation, and relies on the leader's own list of lifted fences.

**Five voters.** With two fenced members of which one returned, three intact replicas of five did not serve, since the fences were lifted together. At first `status` only named the silent member.
The objection to lifting one fence was that the silent member could lead a later term, and give the returned one a forgotten entry. That ends once a quorum has an entry of the leader's term, because every later leader then has that entry.
A leader that was elected after its latest fence therefore counts the reports of verified members towards such a quorum, and then lifts their fences. A follower keeps its own until it leads or the silent member is removed.
A fenced member's acknowledgments still do not count, so it would have received only its first batch of entries. Its reports now advance the leader's next index.

The tests are `test_two_trusted_disks_of_five_serve_with_one_of_their_fenced_members` and `test_one_of_two_fences_stays_until_a_quorum_has_an_entry_of_the_leaders_term`.
The test of that message of `status` was removed with the message, since the wait no longer exists. A leader of release 0.2.0 still lifts no fence.
That leader has no test, since it is in the released program, and crate tests and the simulator run today's code with the old format.
The part that today's code could prevent has one. `test_needed_voter_is_replaced_although_the_replica_that_lifted_its_fence_has_restarted` is expected to fail, because B is then left with its fence.

**A review of both exemptions of the simulator's check.** Neither hides a bug.

- That of a fenced voter is narrower than the check of release 0.2.0. There a fenced member got no heartbeat, so it never answered and always counted as lost. Beside an old member, the group also does not survive the loss of its leader
  until that replica is replaced, and a node cannot hold its replacement beside it. Ending the exemption at the old member's upgrade would report a correct leader that has not had a frame from it yet.
- That of a returning voter was too wide. It covered a voter that was silent at any moment of a pending change, and outlasted a change of the learners. Now only its silence at the proposal or at the end of that change counts.

## An interrupted boot made `trust-disk` refuse a current disk

**Cause.** A rejoin sent its new generation before the record was synced. After another power loss, the next boot had the same count with another random suffix. In one case of two that was lower, so a peer declared the disk outdated.

**Fix.** No message leaves a node before its generation is durable. That adds one sync to a rejoin.

## Tests

`crates/replica/tests/cluster/disk_proofs.rs` has six new cases, and four planted bugs name them. `test_trusted_disk_serves_and_the_absent_member_returns_by_a_snapshot` now keeps the member down for a second longer, since one that returns at once needs no snapshot.

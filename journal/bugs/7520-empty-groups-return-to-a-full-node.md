# Bug 520: the planner moved empty groups back to a node with a full disk

**Found by** the fill of 3 TB on 500 machines ([entry 1010](../decisions/1010-a-fill-with-a-deadline.md)), in which four disks became full and one node installed 38 snapshots. Those have different causes. The verification after that run found no violation.

## The 38 snapshots

**The logs show** that one of them replaced a large store. The other 37 belonged to 11 groups that were created during the fill, and the node destroyed most of these replicas within seconds. One group alternated between it and a second node: it was installed there 13 times, up to once a second, and its log grew by only six entries for each return.
That lasted for about two minutes, and three of the node's four large replicas finished their moves to other nodes only afterwards. The node reported a full disk before that interval and within it.

**A test shows** such a cycle in the planner:

1. `plan_placement` adds the size of each leaving replica to the free space of its node, so that the node sheds no more than it must. `Cost::lacks_space` reads that sum too, although the space is free only after the copy.
2. `can_admit_copy` reads the reported space, but admits every group without items.
3. The node is in few targets, so the balancing of replica counts moves an empty group onto it.
4. That group reports a full voter, which the planner replaces. Step 3 follows again.

`test_full_node_gets_no_empty_group_while_large_replicas_leave_it` in `controller/tests/planner/full_disks.rs` counted 120 such moves in 40 plans before the fix. With leaving replicas of 48 MiB in place of 4 GiB, there was none.

**It is inferred** that the run had this cycle. The controller logs no reason for a move, and the node's free space was not recorded for each second.

**Effect.** The affected groups keep changing their members, and have a voter with a full disk for a part of that time. Each change is an ordinary move, which removes a voter only after its replacement votes.

**Fix.** A node lacks space if either its reported or its expected free space does, so no balancing move selects it. That has not run on separate machines.
`create_groups` still reads the expected space. A group that it puts on a full node is moved off once, and does not return.

## The four full disks

**The logs show** that each of the four nodes deleted the old store of one group for a snapshot, and installed that snapshot 42 to 183 s later. That is the [documented reaction](../../docs/internals/snapshots.md#faults).
In three of these groups, the leader had dropped 0.8 to 2.8 GB of spilled entries two to five minutes earlier, because its own disk was nearly full. All nodes together dropped a spilled log 29 times for that reason, and 4 times for a slow disk.
The fourth group logged no drop, and the reason for its snapshot is unknown.

**It is inferred** that the volumes were too small for this load. They had about 25 GB, the median machine used 18 GB at its peak, and a replica had about 6 GB. A lagging follower's entries thus did not fit beside the leader's stores, nor its snapshot beside its own.
The cost is that such a group has two complete replicas until the installation. No test was added for this part.

## Wrong guesses

A slow member did not cause repeated snapshots: 12 cases with a slow, stalled or full new member installed one each. In the planner's model, degraded nodes did not attract new groups either.
One experiment did get a snapshot for each stall of a follower's disk, but only because the in-memory engine estimates every store at 0 bytes. On that engine, the spill limit of two thirds of a store is therefore always 0.

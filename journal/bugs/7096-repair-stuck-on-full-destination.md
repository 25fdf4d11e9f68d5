# Bug 96: a repair never ended if its destination's disk filled

**Found by** the independent test of replication: another file took the space of a replacement after the controller had chosen it.

**Cause.** The planner looked at disks only for settled groups, and replaced a target only if its node was lost or leaving.

**Fix.** The repair step replaces a target that is not a member yet and whose disk is nearly full, if another node has room and spreads the group as well. Drains and balancing moves take the same step.

**Test.** `test_copy_to_a_disk_that_fills_gets_another_destination` in `controller/tests/planner/full_disks.rs`.

A small volume stops accepting a copy at an eighth free, above the planner's reserve, so the destination changes below twice that reserve (`test_copy_that_stalls_above_the_reserve_gets_another_destination`).

# Bug 235: a forward step of the wall clocks hid a fast clock in a partition

**Found by** the independent test of the operator's tools. A node restarted in a partition with its wall clock 30 s ahead, and the other wall clocks were then set to the same time.
Restores of those seconds exited with 0, and lacked 16 s of writes or had writes from 18 s later.

**Cause.** The fix of bug 246 compares the hybrid clock's lead over the agreed wall clock at a point and at the exchanges around it. A forward step lowers that lead, and so cancelled the gain.

**Fix.** A fall of the points' lead by over 1.5 s from its peak counts as a step, so small steps add up and jitter does not. Each bound is shifted by the steps between its exchange and its point.
That alone left two of four runs on real processes wrong: the log of points waits for the standbys at a step, and a round published the earlier points meanwhile.
A round therefore bounds the points only once they reach its own time. It waits up to 10 s for that, and otherwise leaves the last unordered ones to a later round.
A step alone disputes nothing. The backup's state has two more fields, which an earlier state may lack. The archive's format is unchanged.

**Cost.** A step back looks like a gain, and an earlier step forward no longer cancels it. In the independent test of this fix, such a pair during a group's outage disputed the four seconds before it, whose contents are still restored.

**What that left.** If the step and the gain fall between the same two points, as when the clocks are set within about 3 s of the partition's end, the points look like those
around an outage. Disputing every unordered point beside a gap would include the 50 s that bug 244 made restorable.
The last 1.5 s of a series of small steps can be missed too. The second fix of [bug 246](7246-fast-clock-in-a-partition.md) finds both by the monotonic clocks, unless no node reports its jump, which stays part of that issue.

**Tests.** `crates/sim/src/backup/tests/clock_steps.rs`; `test_forward_step_of_the_wall_clocks_does_not_hide_a_gain` and the four after it in `crates/backup/src/clock_offsets.rs`, of which the last is the expected failure.

**Superseded.** [720](../decisions/720-proven-bounds-for-restore-points.md) replaced the disputes by hybrid clocks with proven bounds, and moved their simulator tests to `bounds.rs`.

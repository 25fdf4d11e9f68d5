# Bug 710: a new member could not apply the recovery of its group

**Found by** the simulator's seeds of lost groups, in one of 70.

**Symptom.** After `recover-group`, a new member logged that [its log mixes two histories](7420-mixed-log-panics.md), and the group stayed without a leader once that member was a voter.
By reading, release 0.2.0 panics at the same entry, and again at each start.

**Cause.** A copy of the group's files had begun before the group lost its quorum, and continued after the recovery. The new member therefore had to apply the entry that makes the survivor the only voter.
That entry removes several members at once, which was allowed only on the survivor itself.

**Fix.** Any replica can apply a configuration that has a single member.

**Test.** `test_copy_from_before_the_recovery_of_its_group_catches_up` in `crates/replica/tests/cluster/file_copies.rs` timed out before the fix.

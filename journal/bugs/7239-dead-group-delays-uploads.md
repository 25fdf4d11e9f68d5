# Bug 239: a group without a quorum delays the uploads of all other groups

**Found by** the independent test of the fix of bug 237, on the build before that fix too. Two of six nodes were down for 32-44 s, and an available group got 1.2 GB meanwhile. Its change log overflowed, and the backup reported a gap.

**Cause.** A round marks the logs of all groups before it uploads any, so that a committed transaction has its token in the same manifest. The mark of a group without a quorum fails only after ten tries, in about 55 s.

**Fix.** A round waits one round interval for the first marks, and then uploads the groups that have answered, without making a second restorable. The unanswered marks continue into the next rounds, so a slow group keeps its ten tries.
During an upload of over 5 s, the coordinator pings the group, and leaves it out of the round if a ping is unanswered for 10 s.

**Cost.** A group that takes over 5 s for its mark is uploaded a round later. One that answers nothing for 10 s during its upload repeats it, and that round makes no second restorable.

**Still open.** While the group with the backup's state has no quorum, no round ends. No fix was tried: a log may be freed only once that state names its manifest, since a deposed coordinator's manifest is in no chain.

**Tests.** `crates/sim/src/backup/tests/unavailable_groups.rs` loses a quorum before a round and during an upload. `test_uploads_continue_while_the_state_of_the_backup_has_no_quorum` is expected to fail.

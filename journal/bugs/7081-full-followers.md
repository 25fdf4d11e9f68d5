# Bug 81: followers' disks filled to 0 bytes

**Found by** the independent tests of backups and of suspected losses. With volumes of 900, 400 and 400 MB, plain growth or an outage of the backup's
destination filled both smaller ones. No group could commit, so not even DeleteTable could free space.

**Cause.** Writes were admitted by the leader's disk alone, and full nodes hand off to the one with room.

**Fix.** Each heartbeat response says whether the disk is full. A group *lacks space* if its leader is full, or if a voter is full and the in-sync voters with room are no
quorum. That one predicate refuses client writes, pauses migrations and loads, and drops the backup's change log. The reserves of a quorum thus remain for votes and deletions.
The planner replaces a full voter if another node has room.

**Not chosen.** Refusing writes once *any* voter is full would keep every disk above zero, but one machine's fault would then stop its groups.
A single full follower therefore still fills up if no other node has room; `status` reports it. Its recovery belongs to bugs 95 and 165.

**A later defect.** A full group drops its change log only after 30 s without archiving, and each leader counted those from its own start. Full nodes hand off, so the wait began again just when the disk
filled, and writes stopped although the destination had long been down. The time of the last archiving is now a record of the group, in its elapsed time
(`test_full_disk_drops_a_log_that_earlier_leaders_saw_stall`).

**Tests.** `test_group_lacks_space_once_its_majority_needs_a_full_disk` in `replica/tests/cluster/member_health.rs`, and
`test_full_voter_is_replaced_although_its_group_is_not_healthy` in `controller/tests/planner/full_disks.rs`.

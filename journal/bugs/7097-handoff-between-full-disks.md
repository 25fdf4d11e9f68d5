# Bug 97: a node with fewer `--threads` on a 65% full disk refused writes for good

**Found by** the independent test of replication. The copies between two shards took the volume below its reserve, and the old copies were never dropped.

**Cause.** A leader never removes itself, and handed off only to a voter whose disk was not full.

**Fix.** A heartbeat response states willingness and fullness apart. A leader that has been replaced, or that shuts down, also hands off to a full voter whose log still has space. It prefers one with room.

**Test.** `test_replaced_leader_hands_off_to_a_voter_with_a_full_disk` in `replica/tests/cluster/member_health.rs`.

**A second cause.** The finder's script still failed in about one of ten runs, at 9cb84306 too: when the retired shard has a group of 173 MB, and 248 MB are free. The copy then takes the volume below its reserve just before its end.
It stops, and keeps its space, because a one-node cluster has no other destination. Raising `--threads` again did not end that within 20 s.

**Second fix.** The planner starts no copy that does not fit (`journal/decisions/760-repair-does-no-harm.md`), so the retired shard keeps its replicas and `status` says why. Since a disk can also fill during a copy,
a node below its reserve discards the incomplete copies of its new members. It refuses each until the disk has 1.5 times the discarded bytes more free space, and reports that, so the planner tries another destination.

Taking the destination out of the target instead was rejected: the controller's view can be stale, and it would then remove a voter that was just promoted. Discarding without the refusal would fill the disk again and again.

**Test.** `test_copy_that_fills_its_only_destination_is_finished_or_discarded`, which was an expected failure.

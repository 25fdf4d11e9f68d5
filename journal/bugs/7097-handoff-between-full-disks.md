# Bug 97: a node with fewer `--threads` on a 65% full disk refused writes for good

**Found by** the independent test of replication. The copies between two shards took the volume below its reserve, and the old copies were never dropped.

**Cause.** A leader never removes itself, and handed off only to a voter whose disk was not full.

**Fix.** A heartbeat response states willingness and fullness apart. A leader that has been replaced, or that shuts down, also hands off to a full voter whose log still has space. It prefers one with room.

**Test.** `test_replaced_leader_hands_off_to_a_voter_with_a_full_disk` in `replica/tests/cluster/member_health.rs`.

**Still open.** The finder's script fails in about one of ten runs, at 9cb84306 too: when the retired shard has a group of 173 MB, and 248 MB are free. The copy then takes the volume below its reserve just before its end.
It stops, and keeps its space, because a one-node cluster has no other destination. Raising `--threads` again did not end that within 20 s. No fix was tried.
`test_copy_that_fills_its_only_destination_is_finished_or_discarded` is expected to fail.

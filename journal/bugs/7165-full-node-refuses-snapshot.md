# Bug 165: a node that returns with a full disk never gets its snapshot

**Found by** the independent test of the fix of bug 95. A table was deleted while one of three full nodes was down. That node kept the table's 320 MB, and its groups stayed under-replicated.

**Cause.** A full disk refused the first chunk, and gave up its store only for a transfer that it had accepted.

**Fix.** `make_room_for_snapshot` runs at any chunk that meets a full disk. The first chunk is still refused, and the sender's next try finds the room. A sender offers its first chunk to a full member
even while another large snapshot for that node waits, since the room for one group can be in the store of another.

**Why it is safe.** Bug 164 deleted a store that a quorum relied on. The deletion now needs all of these in the same turn:

- The replica is a member, is not rejoining, and its log lacks the snapshot's position. A quorum has committed that position without it, so by log matching it has acknowledged no later committed entry.
- The sender is the replica's present leader, and the replica lacks the position after which that leader's log begins, which each chunk names. Both are new. So no entries can update this store, and a replica that lags only slightly keeps it whatever chunk arrives. A leader sends only while it has every key.
- The loss is logged before any checkpoint can hold the deletion, so after a crash the keys are either present or known as lost. The log and the votes stay.

The check of the leader's log came from an independent review, by reading, and has no test of its own. A late, repeated or reordered chunk passes the same checks against the present state.

**Cost.** As for bug 95, a salvage finds no items of that group on this node until the snapshot is installed. That lasts as long as the snapshot does not fit.

**Tests.** `test_voter_that_returns_with_a_full_disk_gives_up_its_obsolete_store` and `test_copy_that_waits_for_room_does_not_keep_another_group_from_freeing_it` in `replica/tests/cluster/member_health.rs`.

# Bug 165: a node that returns with a full disk never gets its snapshot

**Found by** the independent test of the fix of bug 95. A table was deleted while one of three full nodes was down. That node kept the table's 320 MB, and its groups stayed under-replicated.

**Cause.** A full disk refuses the first chunk, and gives up its store only for a transfer that it has accepted.

**Open;** no fix was tried. After bug 164, a deletion at the first chunk needs its own independent test. `test_voter_that_returns_with_a_full_disk_gives_up_its_obsolete_store` in `replica/tests/cluster/member_health.rs` is expected to fail.

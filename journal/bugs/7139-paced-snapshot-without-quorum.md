# Bug 139: a snapshot kept its pauses while its group had no quorum

**Found by** the second independent test of the core. One of three nodes returned after missing 300 MB, and a second was killed. At a round trip of 4 ms, the last group served again after 69 s, in place of about 5. No release had this bug.

**Cause.** The pacer spreads a copy over 20 s to protect requests, also if the group can serve none without the copy, and one sender's copies run in sequence.

**Fix.** A snapshot is urgent while the working voters are no quorum and its receiver is a voter. It then has full chunks and no pauses, and waits only for other urgent ones. The rate limit and the receiver's back-pressure still apply.

**Test.** `test_snapshot_does_not_pause_while_the_quorum_needs_its_receiver` in `replica/tests/cluster/member_health.rs`.

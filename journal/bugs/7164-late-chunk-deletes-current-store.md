# Bug 164: a deposed leader's late chunk deleted a current store

**Found by** the independent test of the fix of bug 95, which caused it: with one lost disk and another below its reserve for 3 s, all 430 acknowledged items were lost. No release had this bug.

**Cause.** A full disk gave up its store at any chunk of a staged transfer. The replica had meanwhile caught up from the next leader's log, so that store was newer than the snapshot.

**Fix.** The deletion repeats the check of an installation. It happens only while the replica's log lacks the snapshot's position, which a quorum has therefore committed without it. Otherwise the staged copy is discarded.

**Test.** `test_late_chunk_of_a_deposed_leader_deletes_no_current_store` in `replica/tests/cluster/member_health.rs`.

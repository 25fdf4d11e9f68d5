# Bug 98: a distant learner was promoted late or never

**Found by** the independent test of replication: with one zone 300 ms away, a written group stayed under-replicated until the writes stopped.

**Cause.** A promotion required the commit index of two ticks ago, which a round trip of over 200 ms never meets.

**Fix.** A promotion requires that the learner is in sync (bug 80): at most an election timeout behind.

**Cost.** If the quorum needs the new voter at once, a commit can wait for up to a second of log, in place of 200 ms.

**Test.** `test_distant_learner_is_promoted_while_the_group_writes` in `replica/tests/cluster/member_health.rs`.

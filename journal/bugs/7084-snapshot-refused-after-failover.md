# Bug 84: a leader's death during a snapshot stopped the group for 35 s

**Found by** the independent test of replication: a write was acknowledged at 60% of a follower's snapshot, and the leader was killed.

**Cause.** The staged copy had the old leader's applied index. The new leader had that entry but not its commit index, and could not commit without the receiver.
The receiver refused each transfer from an earlier position until the copy expired after 30 s.

**Fix.** The answer to a probe names the staged position. Only a committed entry is ever applied, so a leader whose log has that index and term raises its commit index to it,
applies it, and then resumes. The receiver's refusal of earlier positions stays as it was. Ordering transfers by term, as the report suggested, could have
replayed a `Move` on newer state.

**Test.** `test_snapshot_continues_under_a_leader_that_lacks_the_commit_index` in `replica/tests/cluster/member_health.rs`.

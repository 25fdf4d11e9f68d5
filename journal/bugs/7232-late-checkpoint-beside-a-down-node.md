# Bug 232: a follower with a late checkpoint, beside a down node, stops its groups

**Found by** the independent test of the fix of [bug 231](7231-hung-checkpoint-keeps-leader.md), which caused it.

**Symptom.** One follower wrote its store at 1 MB/s under 3.7 MB/s of writes, and the third node was killed. No write was acknowledged in 60 s, against about 10,950 before that fix.
With a hung checkpoint some reads failed too. The slow node is not reported as degraded while its checkpoint advances.

**Cause.** The follower accepts no entries at the limit of its write buffer, also if the quorum needs it.

**Not fixed.** The earlier build served only by growing that buffer without bound, which ends with the same outage and the loss of the process. That needs one fault and this needs two, so the limit stays.
Pacing the leader to such a follower was not tried.

**Test.** `test_group_commits_while_one_follower_is_down_and_the_checkpoint_of_the_other_hangs` is expected to fail.

# Bug 232: a follower with a late checkpoint, beside a down node, stops its groups

**Found by** the independent test of the fix of [bug 231](7231-hung-checkpoint-keeps-leader.md), which caused it.

**Symptom.** One follower wrote its store at 1 MB/s under 3.7 MB/s of writes, and the third node was killed. No write was acknowledged in 60 s, against about 10,950 before that fix.
With a hung checkpoint some reads failed too. The slow node is not reported as degraded while its checkpoint advances.

**Cause.** The follower accepts no entries at the limit of its write buffer, also if the quorum needs it.

**Rejected.** The earlier build served only by growing that buffer without bound, which ends with the same outage and the loss of the process.

**Fix.** A follower at its limit reports that, and a leader that has no quorum without such followers says so in its heartbeats. The follower then accepts one more allowance for that checkpoint, of 16 MB.

- Each tick grants the remainder divided by twice the ticks so far, plus 100. The rate thus starts at 1.6 MB/s and falls with the power 1.5 of the time, to about 35 KB/s after a minute. A fixed rate would spend the allowance and stop again, and a fixed share of the remainder decays exponentially.
  Following the checkpoint's own progress would be more even, but gives a hung checkpoint nothing.
- The follower reports half a second of that rate, divided among the groups that need it, and each leader refuses client writes above that many unapplied bytes. Without this window the leader queued 16 MB, and every write timed out behind it.

**Left.** A follower that was already far behind when the other one failed must first receive what it has missed, at the rate of its disk. Only slowing every healthy group to its slowest follower would prevent that.

**Tests.** `test_group_commits_while_one_follower_is_down_and_the_checkpoint_of_the_other_hangs` was expected to fail, and passes. `test_leader_is_paced_to_a_needed_follower_whose_memory_stays_bounded` checks the latency and the memory while clients offer more.
The planted bug is `leader-ignores-window-of-slow-follower`.

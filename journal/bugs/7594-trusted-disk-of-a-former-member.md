# Bug 594: the trusted disk of a former member removes a healthy voter

**Found by** simulator seed 204013 ([entry 1080](../decisions/1080-the-last-campaign.md)), through the check that a change of members keeps a group's failure domains.

**The trace shows** that a node rebooted at 6.1 s, and that a group replaced it at 6.7 s. At 6.8 s the node trusted its disk, which was current, and named another member as absent. The group's leader, which had three healthy voters, then removed that member.

**Cause.** A leader removed every member that any replica had declared absent, even one that was following it. The claim of a current member had the same effect, if only that member could not reach the other.

**Fix.** With the fix of [bug 636](7636-fence-stops-two-intact-replicas.md), a leader asks a fenced member for its log, and keeps it if that is a prefix of its own.
Ignoring the claims of former members was rejected, because a replica that lags cannot tell a former member from a new one.

**Tests.** `test_leader_keeps_a_fenced_voter_that_follows_it`, and the planted bug `fenced-voter-is-removed-although-it-follows`.

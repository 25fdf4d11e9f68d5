# Bug 80: a replica that lacked its data counted as healthy

**Found by** the independent tests of operations and of replication. A node returned after 900 MB of writes, and `status --wait-healthy` succeeded
after 0.1 s. The next SIGTERM of the rolling restart then stopped all writes until the snapshots had ended.

**Cause.** A leader reported each voter that answered heartbeats and had no damaged block.

**Fix.** A voter counts only while it is *in sync*: it holds every entry that was committed an election timeout ago, and needs no snapshot. `status`,
`is_fully_replicated` and the planner all use that one report. The existing "caught up", two ticks, was too strict: a distant voter never meets it
(bug 98). A voter with a full disk is reported apart, so that it lowers the replication but does not make a group that serves reads "unavailable".
`status` names the lagging and the full nodes.

**Cost.** A rolling restart now waits for each node's catch-up. A follower that is over a second behind in an overload shows as under-replication,
and its group receives no leaves meanwhile.

**Replaced check.** The full-disk fault of `tests/promises` waited for "0 under-replicated groups" while every disk was full, which is this bug's false report. It now waits until no group is unavailable,
and each has three members that are healthy or named as full. Before the fix of bug 83, one run that waited in vain for 120 s ended with six groups unavailable.

**Test.** `test_voter_counts_as_a_copy_only_once_it_has_the_data` in `replica/tests/cluster/member_health.rs`.

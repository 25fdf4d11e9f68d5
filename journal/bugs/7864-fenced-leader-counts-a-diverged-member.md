# Bug 864: a fenced leader counted a member with another history

**Found by** the independent test of the fixes of [bug 636](7636-fence-stops-two-intact-replicas.md). The build from before the latest of them has it too.

**Symptom.** Two of the controller's five voters were trusted with old disks while M and S were absent. Only S had the forgotten entries. M returned and won the election, and then S returned.
S stayed a voter on its own history, and `check-replicas` failed while `status` reported a healthy cluster.

**Cause.** Only the members that answered the trusted replica stored the fences. M was absent, so as a leader it counted the acknowledgments of S.

**Fix.** A replica asks each fenced member for its log at every tick. Until that member has reported, the query now names the other fenced members, and the receiver fences them durably before it answers.
Every quorum has a member that stored the fences, so M learns of them within a tick of reaching it. No message has changed, and a group with one fenced member behaves as before.

**Cost.** M removes a silent S, as the other leaders do.

**Tests.** `test_fenced_member_that_leads_counts_no_member_with_another_history` times out without the fix. Without it, the finder's case on real nodes failed in 3 of 4 runs in which M led.
With it, the case passed in 11 of 13 such runs, while three clusters of nine nodes shared four busy cores. In the other 2, the cluster was not healthy after the script's 12 s. Their logs were not kept. A later script failed about as often, always because of [bug 876](7876-trusted-old-disks-look-like-a-rollback.md), which is their likely cause.
With 40 s, the next 5 such runs passed, and then 8 more with 12 s. So did three runs with current disks.

## The election before the first query

No vote waited for M's report, so M counted S if it was elected before any query had arrived. A member of release 0.2.0 was not told of the other fences at all, since it would never lift them.

**Fix.** A replica that has several fences in a group ignores a fenced candidate until that has reported, and answers each of its requests with the query.

| Choice | Reason |
| --- | --- |
| The query names all fences of the group, and any fenced candidate gets it | The log of an old disk can lack the entries that added M or S. Its tick would then never ask M, and M would never get its vote. |
| A restart of M discards its report | M can have returned with a disk from before it stored the fences. |
| A member of release 0.2.0 is told too | That release stores the fences of any query. Refusing it the vote instead would stop a group in which it has the longest log. |

**Cost.** The first campaign of a fenced member can take one more round trip. A fenced member of release 0.2.0 now keeps a fence of the other absent member, so a leader replaces that member, as it does beside any other old member.

**Tests.** `test_fenced_member_that_leads_before_its_first_query_counts_no_member_with_another_history` required the early election that is now refused. It now requires that there is none, and then that S is replaced and all replicas are equal.
It and its two neighbours, for the old release and the restart, fail without the fix. On nine real nodes, with M as the leader, 27 of 30 runs ended healthy and with equal replicas. The other 3 met bug 876.

**What remains.** A voter of release 0.2.0 sends no query and votes at once. M can count S if the only voter with the fences in its quorum runs that release, and no upgraded one reaches M.
That code is released, and the tree has no copy of it, so no test shows this.

# Bug 898: the report of `recover-group` omitted a transaction that it lost

**Found by** simulator seed 2000041339 at commit 4e9c4ccc: an acknowledged write was lost in a group that had kept its quorum, and no report listed it.

**Cause.** Two machines were destroyed just after a transaction was acknowledged. A survivor lacked one of its prepares, so the transaction was aborted in all groups, which a recovery may do if it lists the transaction.
A serving group named only its intents that were over 1 s old, because younger ones began after the loss. But that group had had no leader for 1.9 s, and its new leader measured the intent's 2.5 s as 0.6 s.

**Fix.** A leader also names every intent that it has inherited from an earlier leader, or that has just arrived by a migration.

**Cost.** A report can list a few more transactions that began after the loss.

**What remains.** Why the [intent clock](../decisions/442-intent-lifetimes.md) omitted more than its 400 ms for that election was not traced. An intent with such an age that then migrates is named only until its recovery is requested, or once it is 1 s old.

**Test.** The seed is among the regression seeds, and fails without the fix. There is no directed test, so a later change of the nodes can make that seed miss the case. The fix has had no independent test.

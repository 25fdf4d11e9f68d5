# Bug 925: a rejoin waited 10.5 minutes for a removed node

**Found by** the independent test of the fixes of replicas, on real processes. No release had it.

**Symptom.** Nodes stopped cleanly with [resume tokens](../decisions/850-resume-tokens.md), and one machine did not return. After `remove-node`, 0 of 6 tables served, where the previous build served within 7 s.
In two runs that waited, they served after a further 575 s and 597 s, and in another 631 s after the rebooted node's start. That blocked the replacement of a lost disk, a removal after a stop of all nodes, a rollback with a missing snapshot, and `recover-group`.
The only exit was `trust-disk`, which the guide forbids for a restored snapshot.

**Cause.** Commit 0bd43f0c, an attempt at [bug 844](7844-removed-node-vouches-for-an-old-disk.md), made a rejoin wait for a removed holder of its token until that token had expired.
Its author took a lost holder for rare. But when all nodes stop in turn, the last one holds the tokens of nearly all groups.

**Fix.** The wait is undone, and so is its hint in `coppice status`. Tokens still expire.

A token exists only in its holder's memory, so a refused connection or another node at the holder's address could have ended the wait. That was not built: a machine that has lost its power is as silent as one that is cut off,
so an ordinary `remove-node` would still have taken minutes.

**Cost.** Bug 844 is open again for the 10 minutes of a token's lifetime. It needs a removed node that keeps running, a partition and a restored disk, whereas this outage needed one lost machine.

**Tests,** in `crates/node/tests/cluster/reboots.rs`. `test_rejoin_does_not_wait_for_a_removed_token_holder` failed before the fix.
`test_removed_node_vouches_for_no_old_disk` again writes 10 s after the removal and has its control. The attempt had dropped both, and so no test showed the outage as a failure.

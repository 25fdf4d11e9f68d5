# A removed node that kept running vouches for an old disk

**Found by** the independent test of the core, by reading. A test of whole nodes in one process showed it. It is narrowed to the lifetime of a token, and open within that.

**Symptom.** Node 1 stops cleanly and gives its [resume tokens](../decisions/850-resume-tokens.md) to node 0, which is then cut off. The operator removes node 0, and nodes 1 and 2 acknowledge a write.
Node 1 later returns to a copy of its disk from that stop, and reaches only node 0. The two serve the value from before the write.

**Cause.** A token is safe because every rejoin of its issuer asks the holder. A rejoin skips a removed node, which keeps the token until it hears of its removal or restarts.
Nodes 0 and 1 then have the input of a reboot of node 1 while node 2 is down, which is what the token is for. Only the length of the stop can differ, so every fix needs a clock.

**Partial fix.** A token has a lifetime of 10 minutes on its holder's monotonic clock.
After its lifetime, the holder spends a token only if the controller has updated its map since the rejoin's first query, and the map does not show its removal. No message or record has changed.

| Option | Why it was not chosen |
| --- | --- |
| Expiry without the controller's exception | During a zone outage, every stop of over 10 minutes would need `trust-disk`, although the holder can learn of a removal. |

The holder's time is read at the start of the turn. The time of its previous turn would let a process that was paused by a signal spend an expired token.

**A built attempt that failed.** The removal, a write and the restore fit into any lifetime that covers a reboot. Commit 0bd43f0c therefore also made a rejoin wait for a removed holder, until 10.5 minutes after the rejoin's start.
That closed the case, but stopped whole clusters for that time in four documented procedures, and was undone. [Bug 925](7925-rejoin-waits-for-a-removed-holder.md) has the numbers.

**Cost.** A node that was stopped for over 10 minutes beside a down peer needs `trust-disk` if the controller has no quorum without it, as in a cluster of three.

**Limits.** Within the token's lifetime, a cut-off holder still vouches after `remove-node` or `trust-disk`. It does so at any age if it runs release 0.2.0, if its clock stood still in a suspended machine,
or if it reaches a controller that the removal has not reached. By reading, the lifetime also starts late on a holder that was paused before it read the token.
Any running node with a later stamp of the issuer ends these cases, and so does a restart of the holder.

**Tests,** in `crates/node/tests/cluster/reboots.rs`. `test_removed_node_spends_no_expired_token` checks the expiry, and `test_token_outlasts_its_lifetime_only_if_its_holder_reaches_the_controller` its cost.
`test_removed_node_vouches_for_no_old_disk` and `test_cut_off_node_vouches_for_no_copy_of_a_trusted_disk` are expected to fail. The control of the first restarts the holder, and that of the second lets the token expire.
The simulator and the random faults of the replicas use lifetimes of a few seconds.

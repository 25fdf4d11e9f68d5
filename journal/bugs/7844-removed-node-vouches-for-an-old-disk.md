# A removed node that kept running vouched for an old disk

**Found by** the independent test of the core, by reading. A test of whole nodes in one process showed it.

**Symptom.** Node 1 stops cleanly and gives its [resume tokens](../decisions/850-resume-tokens.md) to node 0, which is then cut off. The operator removes node 0, and nodes 1 and 2 acknowledge a write.
Node 1 later returns to a copy of its disk from that stop, and reaches only node 0. The two served the value from before the write.

**Cause.** A token is safe because every rejoin of its issuer asks the holder. A rejoin skipped a removed node, which keeps the token until it hears of its removal or restarts.
Nodes 0 and 1 then have the input of a reboot of node 1 while node 2 is down, which is what the token is for. Only the length of the stop can differ, so every fix needs a clock.

**Fix.** A token has a lifetime of 10 minutes on its holder's monotonic clock. A rejoin that has tokens waits for a removed holder until that node answers, or until 10.5 minutes after the rejoin's start.
After its lifetime, the holder spends a token only if the controller has updated its map since the rejoin's first query, and the map does not show its removal. No message or record has changed.

| Option | Why it was not chosen |
| --- | --- |
| Expiry without the wait | The removal, a write and the restore fit into any lifetime that covers a reboot. The planted bug `rejoin-skips-a-removed-token-holder` is this variant. |
| Expiry without the controller's exception | During a zone outage, every stop of over 10 minutes would need `trust-disk`, although the holder can learn of a removal. |
| Each update of the controller renews the lifetime. | The wait would have to start at the removal, and so would always take the whole lifetime. It now overlaps the time in which the operator diagnoses the outage. |
| Wait even if the other voters are removed too. | `recover-group` refuses a rejoining survivor, and `trust-disk` needs a quorum, so nothing could end that wait. |

The holder's time is read at the start of the turn. The time of its previous turn would let a process that was paused by a signal spend an expired token.

**Cost.**

- If the holder is lost during the issuer's reboot, `remove-node` restores their groups only 10.5 minutes after the issuer's start. `trust-disk` ends that wait at once, and `status` says both. In one run of each on real processes, the groups served 631 s after that start, and 1 s after `trust-disk`.
- A node that was stopped for over 10 minutes beside a down peer needs `trust-disk` if the controller has no quorum without it, as in a cluster of three.

**Limits.** Within the token's lifetime, a cut-off holder still vouches if the rejoin did not wait: after `trust-disk`, if only removed nodes could form a quorum with the issuer, or if the rejoin ran on an earlier copy that has no token.
It does so at any age if it runs release 0.2.0, if its clock stood still in a suspended machine, or if it reaches a controller that the removal has not reached. Any running node with a later stamp of the issuer ends these cases, and so does a restart of the holder.

**Tests,** in `crates/node/tests/cluster/reboots.rs`. `test_removed_node_vouches_for_no_old_disk` failed before the fix. It used to write 10 s after the removal, and now writes as soon as the group serves.
`test_token_outlasts_its_lifetime_only_if_its_holder_reaches_the_controller` and the two tests of a removed token holder check the costs. `test_removed_node_vouches_for_no_copy_of_a_trusted_disk` is expected to fail.
The simulator and the random faults of the replicas use lifetimes of a few seconds.

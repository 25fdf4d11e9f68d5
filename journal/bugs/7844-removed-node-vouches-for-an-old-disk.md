# A removed node that kept running vouches for an old disk

**Found by** the independent test of the core, by reading. A test of whole nodes in one process shows it. It was not tried on real processes, and is open.

**Symptom.** Node 1 stops cleanly and gives its [resume tokens](../decisions/850-resume-tokens.md) to node 0, which is then cut off. The operator removes node 0, and nodes 1 and 2 acknowledge a write.
Node 1 later returns to a copy of its disk from that stop, and reaches only node 0. The two serve the value from before the write.

**Cause.** A token is safe because every rejoin of its issuer asks the holder. A rejoin skips a removed node, which keeps the token until it hears of its removal or restarts. The same was known for `trust-disk`.

**Why it is open.** Both nodes have the input of a reboot of node 1 while node 2 is down, which is what the token is for. Only the length of the stop can differ. Any running node with a later stamp of node 1 ends the case, and so does a restart of node 0.

**A fix that was not built.** A token could expire at its holder after some minutes, and a rejoin that skips a removed holder could wait as long. That has three costs.

- `remove-node` would end such a wait only after those minutes, during which the group is unavailable.
- A node that is stopped for longer beside a down peer would need `trust-disk`.
- It depends on the holder's monotonic clock, so a paused virtual machine would still vouch.

**Remedy.** Make sure that a node is stopped before you remove it.

**Test.** `test_removed_node_vouches_for_no_old_disk` is expected to fail. Its control restarts node 0, and passes.

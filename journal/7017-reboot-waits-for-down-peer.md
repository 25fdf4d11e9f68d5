# Bug 17: a reboot while a peer is down waits for an operator

Known from journals 026 and 080, and shown on real processes by the independent test of clients' histories. Partly fixed.

**Fixed: `remove-node` was refused for an awaited node that answers.** A node on a disk from before its replica existed answers, but the rejoin of its peer waits for
that replica. The command now accepts a node if a rejoin waits for a replica that it lacks. The cost is none.

**The waits must remain.** Take A, which has rebooted, B, and C, which is down. In one history, A's disk is current. In another, A and C committed a write in a new term while B was cut off,
and A's disk was then restored from a copy. A and B have the same state in both, so if they serve in the first, they lose that write in the second. Only C, or an operator who declares it lost,
can decide. A one-node cluster waits for a join address or a gateway for the same reason: either can be the only witness that the cluster grew after the copy.

**Tests.** In `crates/node/tests/cluster/reboots.rs`: `test_awaited_node_that_answers_without_its_replicas_can_be_removed`, and
`test_group_serves_after_a_reboot_while_a_peer_is_down`, which is expected to fail.

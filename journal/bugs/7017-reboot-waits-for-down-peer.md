# Bug 17: a reboot while a peer is down waits for an operator

Known from journals 026 and 080, and shown on real processes by the independent test of clients' histories. Partly fixed.

**Fixed: `remove-node` was refused for an awaited node that answers.** A node on a disk from before its replica existed answers, but the rejoin of its peer waits for
that replica. The command now accepts a node if a rejoin waits for a replica that it lacks. The cost is none.

**The waits must remain.** Take A, which has rebooted, B, and C, which is down. In one history, A's disk is current. In another, A and C committed a write in a new term while B was cut off,
and A's disk was then restored from a copy. A and B have the same state in both, so if they serve in the first, they lose that write in the second. Only C, or an operator who declares it lost,
can decide. A one-node cluster waits for a join address or a gateway for the same reason: either can be the only witness that the cluster grew after the copy.

The other waits of a rejoin were examined for needless ones.

| Wait | Why it stays |
| --- | --- |
| For a learner that is down | Two voters can have been restored to copies from before its promotion, while the third was cut off. The learner then holds the only copy of later writes, and no report shows that. |
| For a member whose address another node has taken | An address is no identity: that member can return elsewhere, with writes that the others lack. |
| For the placement, if the replica and removed nodes are a quorum | They can have committed a configuration that no report shows ([entry 026](../decisions/026-replica-identity-and-rejoin.md)). |
| Beside a leader that never stopped | It cannot know what the other two did while it heard from neither. |

Two designs would end the wait in some cases, and neither was built. If a group demoted a voter that is down, a reboot would wait only for the other one, but the loss of that one's disk would then end a group that survives it today.
If a node gave its peers a nonce at an orderly shutdown, they could vouch for its disk, but then no restart of a process could vote before that peer has answered.

[Bug 200](7200-awaited-node-is-in-no-map.md) removed another dead end of `remove-node`.

**Fixed for a clean stop, and given an exit otherwise.** [Entry 850](../decisions/850-resume-tokens.md) builds the second design, but only for a stop that will lose the restart marker, and adds `coppice admin trust-disk`.
The wait after a power loss remains, for the reason above.

**Tests.** In `crates/node/tests/cluster/reboots.rs`: `test_awaited_node_that_answers_without_its_replicas_can_be_removed`, `test_group_serves_after_a_reboot_while_a_peer_is_down` and
`test_group_serves_after_a_power_loss_while_a_peer_is_down_once_the_disk_is_trusted`. The second was expected to fail while its reboot was a power loss, which no design can pass. It now stops the node cleanly, and the third keeps the power loss.

`test_group_serves_after_a_power_loss_while_a_peer_is_down_without_an_operator` shows the wait that remains, and is expected to fail.

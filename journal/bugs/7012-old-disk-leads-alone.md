# Bug 12: an old disk leads alone with old data

Known from journals 026 and 260. Partly fixed.

**Fixed: `--rejoin-timeout` is removed.** It ended a rejoin without the report of a member that was down. [Bug 17](7017-reboot-waits-for-down-peer.md) shows that no rule can do so safely, so the flag had no safe meaning.
A node that gets it refuses to start, and `COPPICE_REJOIN_TIMEOUT` is no longer read. The cost is that such a wait always needs the peer, or `remove-node`. A one-node cluster whose `--join` names nodes that never came needs
an empty node at each address, or a salvage of the directory; `status` names both.

Two tests required the flag to trust the disk, which is this bug. `test_no_switch_makes_a_node_trust_a_disk_that_could_be_old` in `coppicedb/tests/process/switches.rs` replaces them.

**No fix is possible for the other two cases.** In each, everything that the node can observe equals a state in which it must serve.

- The backup of a node that had no join address, started without one and cut off from the later nodes, has the disk, flags and (absent) messages of that node after a reboot.
  Refusing would stop every one-node cluster at each reboot.
- A machine whose memory is rolled back with its disk equals one that was paused.

Both need an operator to restore a copy, and the manual says to use an empty disk instead.

**Test.** `test_isolated_node_without_join_addresses_serves_no_old_value_from_an_empty_disk` in `crates/node/tests/cluster/reboots.rs` checks that remedy.

**A worse effect,** which the independent test of the fix of bug 279 showed on 40d8802 too. If a one-node copy takes writes before its peers return, it logs them in a term that the original also used. Raft then takes its log for a matching one,
and once it leads, about half of the cluster's later writes were undone on all replicas. Discarding the replicas of a node whose map is superseded was not tried; its log can match before that map arrives.

**That effect is fixed** by [known nodes](../decisions/700-known-nodes.md): a copy that has led alone never accepts the later nodes, and refuses clients once it meets one.
`test_one_node_copy_that_took_writes_undoes_none_and_refuses_clients` checks it.

## Can a machine that is restored with its memory refuse?

The review of the stated limits proposed to treat two signs as a reboot, after which a node rejoins. Neither was built.

- **A jump of the wall clock against the monotonic one.** A paused or migrated machine shows the same jump, and so does a correction by the time service. While the leader runs, it repairs the restored node, so a rejoin changes nothing.
  It matters only while the third node is down. The restored node then has the same input as one that was paused while no write arrived, and that one must serve: a rejoin would wait for the down peer or an operator, as in [bug 17](7017-reboot-waits-for-down-peer.md).
- **A new VM generation id.** That does tell the two apart, but Linux's `vmgenid` driver only reseeds the kernel's random generator. Its event for programs was reverted in Linux 6.9. A counter for programs was added to the `vmclock` device in 2026, and needs the hypervisor's support.
  No machine with that device was available, so code for it could not have been run. It remains a possible fix for such machines.

## The part that is fixed

Both signs are the restored machine's own. Its peers have a third: the [stamps](7420-rollback-omits-a-node.md) of its later state. In a cluster of six, a restored node and a lagging one served the old value,
although three running nodes had that proof. They took the node for an old disk that its rejoin would repair, and it never rejoined, because it had its restart marker. With its old process, they would not even have asked.

Now a node rejoins when a known member asks for a stamp that it lacks, and it refuses `trust-disk` until that ends. A node also repeats its question when a lost connection to the same process returns, before it sends any reply.
A stamp of a run before the latest rejoin causes none, so a peer that returns long after an ordinary repair stops nothing. The cost is two small messages for each reconnection, and nothing on the path of a request.

`test_machine_that_is_restored_with_its_memory_rejoins_once_a_peer_has_a_later_stamp` failed before. It restores the disk and the marker, with a new and with the same incarnation. With the same one, a leader of another of its groups often makes it rejoin anyway; the fourth seed needs the repeated question. No real virtual machine was restored.

**A failed attempt at the rest.** In a cluster of three whose leader is down, no running node has seen the later state. A variant that trusted no restart marker made the expected-failure test of that case pass.
But it makes every crash of a process beside a down peer an outage until an operator acts, and a real restore does not even restart the process. To cover that, every paused node would have to wait for its down peer too.

**Tests of the rest.** They restore a disk together with its restart marker. `test_machine_that_is_restored_with_its_memory_is_repaired_by_a_running_leader` passes.
`test_machine_that_is_restored_with_its_memory_serves_no_old_value_while_a_peer_is_down` and `test_isolated_backup_of_a_node_that_had_no_join_addresses_serves_no_old_value` are expected to fail.

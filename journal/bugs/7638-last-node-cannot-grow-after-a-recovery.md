# Bug 638: a recovered cluster did not return to three replicas

**Found by** the independent tests of membership and of suspected faults, on real processes.

| Symptom after `recover-group` | Cause | Fix |
| --- | --- | --- |
| The last of three nodes rebooted, and every group waited for the two removed nodes. No command ended that. | Without another node in its map, a node waits for its `--join` addresses, which it remembers across reboots. | The addresses of removed nodes are probed, but not awaited. `trust-disk` ends the wait for any other. |
| New nodes at new addresses never joined. | The survivor counted as a cluster of one, which admits nobody until a `--join` address has answered. | A map with a removed data node is no such cluster. |
| Groups stayed at one replica. | The lost members had entered the next era through `trust-disk`, and had higher terms than the recovery. The controller ignored its reports as those of a deposed leader. | A recovery moves to the next multiple of 2^48, and `trust-disk` still to that of 2^32. Release 0.2.0 accepts such terms. |

The first cause also blocked the recovery itself, if the node rebooted after the removals.

**Tests.** The three `test_last_node_` tests, `test_trusted_disk_ends_the_wait_for_a_join_address_that_is_no_node_of_the_map` and `test_recovery_has_a_higher_term_than_lost_members_that_trusted_a_disk`, in `node/tests/cluster/lost_groups.rs`.

**Cost.** A copy of the survivor's disk from between the recovery and the arrival of new nodes is now a copy of a one-node cluster ([bug 12](7012-old-disk-leads-alone.md)). It leads alone if no later node reaches it within two seconds.
Its input then equals that of the reboot, which must serve.

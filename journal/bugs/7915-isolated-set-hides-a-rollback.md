# Bug 915: a node whose peers had no other group did not notice a rollback

**Found by** the simulator, with seed 1500040738 of commit 55ccdd2c. It is a fault of the fix of [420](7420-rollback-omits-a-node.md), which no release has, and none of that entry's stated limits.

**Symptom.** Five of six machines were rolled back. The sixth repaired two of them with its later data, and a restored machine returned an item of the abandoned history. The other three kept the state of the snapshots.

| Time | Trace |
| --- | --- |
| 1.1 s | Groups 0, 1, 3 and 5 are placed on machines 0, 2 and 4, and groups 2, 4 and 6 on machines 1, 3 and 5. |
| 13.77 s | All machines stop. Machine 0 starts on its later disk. |
| 13.88 s | Machine 2 answers that it lacks stamp 22, and names four groups. Each has machine 0, whose verdict is `Repairable`. |
| 14.31 s | Machines 1 and 3 show each other their stamp 5. No running node has a later one. |
| 14.43 s | Machine 0 repairs machine 4 in the same way. |
| 14.85 s | Machine 0 leads groups 1 and 5, and has sent its snapshots of them. |
| 15.32 s | Machine 3 returns the later item. |

**Cause.** Stamps travel along groups, for two hops. The placement prefers few peers, so it can divide a cluster into sets of three that have no common group. Machine 0 then had the input of a cluster of three with two old disks, which it must repair.
The same gap had a second effect, which a directed test showed: if only the three machines of such a set were restored, they served their old values, and no node objected.

**Fix** (`rollbacks/distant_peers.rs`). If the members of a shard's groups have no group without its process, the shard picks such a group from the map, and exchanges stamps with its members. The verdict is unchanged.

| Option | Why it was not chosen |
| --- | --- |
| Wait if all peers with a stamp were rolled back and the map has other groups. | Without stamps, the other nodes can never show that they are current, so two old disks would wait for ever. |
| Only ask the distant nodes for their stamps. | A group that is idle after the snapshots takes no new stamp, and would pass for current. It takes one when it gets the asking shard's. |
| Use the controller's group for every shard. | Its members would keep stamps of the whole cluster, and a shard keeps at most 256. |

These were reasoned from the code, and not built.

**Cost.** Such a shard sends three small messages twice a second, even in an idle cluster. It now waits like any other shard if two of its peers have old disks while a distant peer is down, until that one answers or is removed.

**Tests,** in `crates/node/tests/cluster/incomplete_rollbacks.rs`. `test_omitted_node_whose_peers_have_no_other_group_notices_the_rollback` and `test_rollback_of_only_an_isolated_set_serves_no_old_value` fail without the fix, and
`test_two_old_disks_of_an_isolated_set_are_repaired` is the ordinary case. On 55ccdd2c, the seed passes with this change alone. Its messages also change the rest of that run, so the directed tests are the evidence.
None of 500 new clusters of the test harness had such sets, but the replacement of one machine gave them in 3 of 36 tries.

**What remains.** The independent test of this fix found that only the waiting set's nodes report the distant peer that it awaits. Through the others, `status` names the set's current node, which is up. That has no test.

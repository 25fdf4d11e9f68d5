# Bug 916: a shard that was retired after the snapshots counted as a current voter

**Found by** the simulator, with seed 1500040923 of commit 55ccdd2c. It is a fault of the fix of [420](7420-rollback-omits-a-node.md), which no release has, and none of that entry's stated limits.

**Symptom.** Four of five machines were rolled back. The fifth saw that all four lacked their stamps, and repaired them anyway. A restored machine then returned an item of the abandoned history.

| Time | Trace |
| --- | --- |
| 16.10 s | After the snapshots, machine 4 restarts with one shard in place of two. Its second shard hands over its replicas, and leaves the map. |
| 24.44 s | Machines 0, 1, 2 and 4 return to their snapshots. Machine 3 keeps running. |
| 24.546 s | Machines 2, 4 and 0 answer that they were rolled back. The verdict of machine 3 is `Undecided`. |
| 24.547 s | So does machine 1. Every group in the answers has machine 3 or the retired shard, and the verdict is `Repairable`. |
| 24.558 s | The retired shard answers that it was rolled back. The others now count as repaired. |
| 26.72 s | Machine 4 returns the later item. |

**Cause.** The verdict judges processes, and looked up the process of each voter in the node's own map. A shard that this map lacks passed for a process of its own, which was neither rolled back nor silent.

**Fix.** The answer of a rolled-back peer has the process of each voter from its own map, which is as old as those groups. The node uses it for the shards that its map lacks.

**Cost.** That answer has a further field. An old disk's retired voters now make a node wait if their processes are silent, as its other voters do.

**Not affected.** A whole machine that was removed after the snapshots still counts as a voter that is not rolled back. A probe removed one of four, five or six machines, with and without a replacement, and then omitted another from the rollback.
Later values returned only if three machines had remained. Every group then has the omitted voter, which is a stated limit of 420.

**Tests,** in `crates/node/tests/cluster/incomplete_rollbacks.rs`. `test_shard_that_was_retired_after_the_snapshots_hides_no_rollback` fails without the fix, and `test_old_disks_that_name_retired_shards_are_repaired` is the ordinary case.
On 55ccdd2c with this change alone, the seed has the same trace up to 24.547 s, where the verdict is `ClusterRolledBack`, and passes.

# Bug 926: of three nodes, an omitted one is refused on its correct snapshot

**Found by** the independent test of the fixes of replicas, on real processes. It is open.

**Symptom.** Two of three nodes return to their snapshots with `--history`. The third starts on its later disk without the flag, and is [refused](7420-rollback-omits-a-node.md), as it must be.
It then gets its snapshot from the same stop and the flag. The other two report it as `rolled_back`, and every group stays unavailable, also after a restart of all nodes. No data is lost.
Clusters of four and five nodes recover, and so do three if the omitted node had the flag in its refused run.

**Cause.** The restored nodes store the first stamp of the refused run, which lacks the name. The snapshot lacks that stamp and has the name, so it counts as a new history unless `is_history_established` holds.
That needs the name in the stamps of most peers, and of a node's two peers one is the node that it judges.

**A built attempt that failed.** With the judged node left out of that count, the case passes. But two *omitted* nodes that have the name then establish it with each other, and repair the one restored node:
all 16 tables served the abandoned value. `test_two_omitted_nodes_of_three_with_the_same_history_name_undo_no_rollback` is that case, and `test_omitted_node_undoes_no_rollback_to_a_run_that_preceded_its_own` failed too.

The two cases differ only in the stamp that the refused run's has replaced, which the correct snapshot contains. A fix would have to keep that stamp, or to return to it when the run reports its refusal, on every node to which the new one was relayed. That was not built.

**Remedy.** Start the node on its snapshot without `--history`. It then is a single old disk, which the others repair, and it can get the name at a later restart. If it has already run with the name, restore the snapshot once more.

**Tests,** in `crates/node/tests/cluster/incomplete_rollbacks.rs`. `test_refused_node_completes_the_rollback_with_its_snapshot_and_the_name` is expected to fail, and its control has four nodes.
`test_refused_node_of_three_completes_the_rollback_with_its_snapshot_and_no_name` checks the remedy.

**It is not limited to three nodes.** The independent test of [bug 915](7915-isolated-set-hides-a-rollback.md) showed it on six, whose groups formed two sets of three. The remedy works there too, so the guide now gives it for every size.

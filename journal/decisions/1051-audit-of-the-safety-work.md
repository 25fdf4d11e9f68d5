# 1051: An audit of the known ways to lose data

**Problem.** The redesigns of entries [700](700-known-nodes.md) to [740](740-log-position-file.md) were tested before the store was replaced. This entry checks their conditions again.

## The reproductions of earlier bugs

The 63 scripts that had shown lost data, wrong answers and faults of backups ran on 7cf37bb3 and on 5a8c9b1d. The later 3b775efa changes one line of the planner.

| Scripts | Result on 5a8c9b1d |
| --- | --- |
| Bugs 12, 278, 293, 401 and 402 | All six hold. |
| 54 others | They hold. Those of 47 and 66 pass `--moved-from`, and those of 24, 45, 52, 54 and 69 name the native store's files. |
| Bugs 2 and 3 | They fail, exactly as on 7d50ad21. Both are [stated limits](../../docs/reference/fault-model.md). |
| Bug 5 | Inconclusive, as on 7d50ad21, because no group gets the two extra voters that the script waits for. |
| Bug 99, which is not among the 63 | It holds with `--moved-from`, on 3b775efa. |

On 7cf37bb3 the script of bug 24 was first inconclusive, because it needed a file with only one table. It holds with any file that has the table.
Bug 403 had no script. While two of three nodes paused, 7d50ad21 returned 42 short pages, and 7cf37bb3 returned all 200 items in each of 7,545 Queries.

| Bug | The project's test of that fault on the native store |
| --- | --- |
| 24 | `test_destroyed_or_truncated_tails_of_checkpoints_and_merges_cost_nothing` |
| 45 | `test_block_that_passes_its_checksum_again_is_not_overwritten` |
| 52 | `test_failed_sync_of_a_checkpoint_stops_the_node_and_leaves_a_store_that_opens` |
| 54 | `test_destroyed_sparse_blocks_lose_only_their_keys` |
| 69 | `test_quarantined_copy_supplies_keys_and_counts_for_no_majority` |

## Fixed bugs and stated limits

| Bugs | Fixed | What remains as a stated limit |
| --- | --- | --- |
| 4, 401, 402, 403 | Wholly | |
| 12 | An old copy no longer undoes a cluster's writes. | An isolated copy, or a machine that is restored with its memory, serves old data. |
| 293, 279 | Nodes of an abandoned history are refused. | A rollback that does not empty the later nodes first, in the cases that the manual lists |
| 278 | A copy at a new address does not start. | `--moved-from` with the old key, while the original is down |
| 10, 55, 272 | A new key founds one cluster. | A reused key or token |
| 246 | New restore points have proven bounds. | Points of earlier releases |
| 14, 161 | An unsynchronized clock expires nothing. | A wrong time service, or `--trust-clock` |
| 37 | TLS is the default. | `--allow-plain-http` |
| 11 | A sole voter reports a destroyed last frame. | Its destruction on every node, with the position file |
| 129 | | A restore bounds and reports the order that it cannot prove. |
| 267, 284 | | The promises were narrowed. |

The known issues have no row about lost data or a wrong answer. The directories and the running backup of 7d50ad21 are committed fixtures, and the changelog has a step for each changed default.
The rules for histories and restore bounds have planted bugs, which this audit listed and did not run. It also did not repeat the timings of reboots in [entry 780](780-independent-test-of-histories.md).
[Entry 1050](1050-the-promises-beyond-memory.md) has `purlane` on five nodes under faults over TLS.

## Changed tests

The test lines that were removed between 7cf37bb3 and b9c06c1f were read beside their replacements. No test became weaker, and none is skipped.
Two planted bugs name a new, directed test in place of their earlier one. The snapshot of format 9 changed only in types of the load generator.

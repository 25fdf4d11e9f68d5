# Closing the known faults

## Problem

Entry 100 left five cases in which the defaults could give a wrong answer, lose data or exceed the memory budget.
`check-replicas` had once failed for no known reason. Each test below failed before its fix.

| Fault | Found by | Before the fix | Test |
| --- | --- | --- | --- |
| A restored backup of a one-node cluster that later grew led alone if it was cut off for 2 s | Entry 100 | It returned the old value | `test_backup_of_one_node_cluster_that_later_grew_serves_no_old_value` |
| One wall clock that was ahead deleted live items | Entry 100 | Both items were deleted | `test_clock_that_is_ahead_of_the_other_machines_deletes_no_live_item` |
| A retry applied again after its table was deleted and created again | Entry 100 | It got a new result | `test_retry_does_not_apply_again_to_a_table_that_was_created_again`, and the simulator |
| Items in replies to writes were unbounded | Entry 100 | 80 MB for one gateway in a turn; 20 of 20 responses buffered above the limit | `test_items_in_replies_to_writes_do_not_fill_the_connection_to_a_peer`, `test_large_items_in_responses_to_writes_stay_within_the_memory_limit` |
| The index of retry records was outside `--memory` | Reading | No limit | `test_retry_records_shrink_the_cache_and_then_limit_writes_until_they_expire` |
| `check-replicas` exited with 1 for equal replicas | Reading | 2 of 7 groups gave no checksum after one late answer | `test_check_replicas_succeeds_while_replicas_and_leaders_move`, `test_check_replicas_succeeds_after_a_node_misses_a_query` |

## The one-node backup

That disk equals the disk of a rebooted one-node cluster, so the evidence must come from outside it.

| Option | Verdict |
| --- | --- |
| A longer wait | It only narrows the window. |
| Inode numbers and creation times | They reveal a restore of files, and not that of a volume. |
| An operator confirms every reboot of a lone node | Safe, and unusable for a single-node user. |
| The node's own `--join` list | Chosen. |

A lone node admits a second one only after one of its own join addresses has answered as another node, and after a reboot it
waits for those addresses. The price is that a node which was started without them needs one restart before it can grow. An
answer is compared by node id, because a join address can be another name of the node itself.

It still relies on the operator to keep that list, and on a join node that has not missed the whole growth.

## Time to live

The hybrid clock is no help, since it adopts the most advanced clock. The minimum of several clocks would let one that is behind
stop expiry on other nodes too. A node takes the second highest of three machines' readings, and only for a page that has
expired items by its own clock. Nodes on one machine count once.

## Retries across a table's deletion

The old table's records outlive it, but nothing says in which group. Keeping the name in use for five minutes would break every
test suite that recreates tables, and answering "unknown" would fail each retry of a throttled first attempt. So the map
remembers the name, and such a retry asks every group. Only attempts above the first do, so a first attempt that arrives after its
own retry, and after the new table's creation, is not covered. The planted bug is `retry-ignores-deleted-table`.

## The retry index

Dropping records early would break P8, and most lookups are misses, which a spilled index would make slow. The index therefore
takes its memory from the item cache, and writes are refused at a quarter of the budget. A node that reaches the limit in a
burst refuses writes until the burst's records expire, up to 5.5 minutes; with `--memory 1GB` that takes 6.8 million writes.
These figures are computed, not measured.

## check-replicas

It started one checksum for each group. A group without a leader at that moment, a leader that was handing off or changing
members, a replica that came from a snapshot, or one answer later than 1 s each made the result incomplete. It now keeps the
results that it has and starts the other groups again. Which of these caused the original failure is not known. No way to report
a false difference was found: both sides hash a snapshot at one log index. The simulator's last check must now pass at the first
attempt.

## Harnesses

`scripts/measure`, `tests/clients` and `tests/promises` start their nodes through one module, `node_process.py`. The console's
tests are JavaScript and keep `coppice cluster`. `test_each_search_text_matches_exactly_once` keeps the planted bugs current.

# Review of the changes from 0daaf36 to c26f42f

A model that wrote none of the code read the changes, first for correctness, then for loosened tests, then for design.

## Faults

| Fault | How it was shown | Fix |
| --- | --- | --- |
| A table writer returned ENOSYS from `sync_file_range` as an I/O error, so every checkpoint failed, a new node's first one included. RocksDB's `io_posix.cc` expects that answer from WSL 1, and gVisor's source gives it for our flags. | `test_missing_range_sync_is_tolerated_and_its_write_errors_are_not` injects it, and failed. Neither system was run. | ENOSYS is ignored; other errors are not. |
| Nodes that share up to four CPUs chose the core thread's CPU by their port. | Three nodes on ports 24100, 24200 and 24300 with default `--threads` all confined it to one CPU. Containers with equal ports would too. The cost was not measured. | The choice uses the sum of the peer address's bytes, which separates nodes that are numbered in one character. Other addresses can still collide, so the manual says to give each node its own cores. |

Left open: a node does not start on a disk without any free block, because RocksDB writes a file at each open. It starts
once space is freed. The disk reserve prevents this unless another program fills the volume.

## Suspicions that did not hold

| Suspicion | Evidence |
| --- | --- |
| Prefix filters hide keys in the table files of version 1 | `PrefixRangeMayMatch` skips the filter of a file without an extractor. Three nodes of 0daaf36 were killed under `purlane`, and copies opened by both versions gave equal Scans of 45,595 items. Two Queries of each of 619 hash keys agreed with the Scan, and the 21 replicas were equal. |
| Overwriting obsolete tables loses data | One node with 256 MB took 25,020 puts of 96 KB on a 1.5 GB tmpfs, while it was killed eight times and the volume was filled three times. Dozens of spares existed at times. Every Query and final read was right, and no spare was left when idle. Power loss was only reasoned about. |
| A key list or an absent key outlives a write | By reading: every write passes through the cache, and absent keys are dropped when a checkpoint finishes. |
| A superseded put applies after a migration or a new leader | By reading: superseding is logged with the commit, and compares votes, which migrate with the intents. |
| A marker whose release is not logged collides with an imported one | By reading: only an exported marker can return, and the export is logged. |
| A relay delivers an acknowledgment of an earlier incarnation late | By reading: the leader resets the follower at each change of incarnation, and the follower's vote floor covers the entry. |

Simulator seeds 40000..40300 passed at a2b4bd3. The scripts, the console and the tests that were only added were not read.

## Changed tests

| Test | Change | Verdict |
| --- | --- | --- |
| `test_newer_format_is_refused` | Version `u32::MAX` in place of the next one | **Looser; restored.** It now derives the next version. |
| `test_backup_of_one_node_cluster_that_later_grew_serves_no_old_value` | `--join` names a second node; five more seeds cut the node off | Stricter. Growth without that `--join` is now refused. |
| `test_late_prefetch_never_returns_a_replaced_value` | Also ranges; eight times the steps | Stricter |
| Storage model check | Half of the keys share a position | As strict: twice the keys, and it reaches key lists and prefix filters. |
| Router fixture | Expects `ReleaseMarkers` messages in place of `Release` calls, still only after the ledger's commit | As strict |
| Storage, replica and simulator harnesses | Two checkpoint jobs | As strict; it is the new contract. |
| Node harness | Drops frames for a join address that has no node | As strict |
| Balancer | A moderate load is 0.78, not 0.3 | As strict for the new policy, and a new test covers 0.4. |
| Cycle budget, compaction rate | Removed with their code | Replaced by the tests of `request_limit.rs` and `tables/pacing.rs` |
| Request limit | 18 slow windows start the limit, not 8 | As strict: its threshold rose from 0.5 to 1.5 s, and both sides of it are checked. |
| Simulator scenario | A lasting partial partition in one run of three; a fifth workload; the last `check-replicas` must succeed at once | Stricter. The faults' duration and all timeouts are unchanged. |
| Regression seeds | Two added | None removed, but the new random draws give each seed another schedule. They no longer replay the faults that they name. |
| `tests/promises` | A write may apply for 6.5 s, not 10; a third client; slots and registers | Stricter. The new exemptions concern only the new kinds of key, which have checks of their own. |
| `tests/clients` | Starts three `coppice node` processes in place of `coppice cluster` | As strict; the process tests cover that command. |
| API, controller and process tests | Signatures and shared helpers | Unchanged assertions |

## Design

`node.rs` had grown to hold the turn, the decoding of frames and their dispatch; the last two are now `reception.rs`. An option
of the former compaction filter is gone. Renamed: one of two unrelated `RangeCopy` types, the cache's "lent" memory, the
throttle's "price", and a link "in doubt". A search for repeated runs of six lines found only signatures, constants and test
set-up. No crate has an unused dependency or an uncalled public function.

## A later change of the checker

Commit 4debe1d was read separately, and accepted. It counts an unknown delete as applied only if a read that started after the item's creation found it
absent. A delete that lands after a conclusive read is therefore still a violation of P7.

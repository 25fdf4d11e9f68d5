# 970: The test files that lost lines after 7d50ad21

**Problem.** Eleven test files had fewer lines in places than at the last release. A test that changes with its code can stop detecting its bug.

**Method.** Each difference between 7d50ad21 and 25ba8a6a was read test by test. No bug was planted for that. The tests that were weaker have since been [repaired](#repairs), each with a planted bug. Names lack the prefix `test_`.

## Verdicts

| File | As strict as before? | Where the removed checks are |
| --- | --- | --- |
| `api/tests/protocol/expiry.rs` | No. It was deleted with the API's scanner, and several of its 20 tests had no successor. | See [below](#time-to-live). |
| `api/tests/protocol/backend.rs` | Yes. It is a fixture without assertions. | The removed fields served only `expiry.rs`. |
| `api/tests/protocol/deadlines.rs` | No. One deleted test hid a regression. | See [below](#deadlines). |
| `rocksdb/tests/disk.rs`, `compaction.rs`, `scan_steps.rs` | Stricter | Nothing was removed. Nine tests were indented into a loop over both engines, with the same sizes, seeds and bounds. |
| `rocksdb/tests/damage/main.rs` | Yes | One test loops over both engines, and empties the store in place of removing its directory. `directory_without_its_store_keeps_the_state_…` still removes it. |
| `coppicedb/tests/process/calls.rs` | Yes | One test of three user agents became three tests with the same body and statuses. |
| `coppicedb/tests/process/backup/upgrade.rs` | Yes | A helper moved, and one test passes `--moved-from`, which a moved node now needs. The expected failure of issue 13 could not pass, since that archive has no tokens. Its successor requires the warning and the restored balance. |
| `sim/planted-bugs.toml` | Yes | All 117 entries remain, among 210. In 26 the file or the quoted text follows moved code, and the planted change is the same. For later entries, see [below](#planted-bugs-since-25ba8a6a). |
| `controller/tests/planner/model.rs` | Yes | One round of a loop became a function. The limit is still 500 rounds. |
| `node/tests/cluster/other_clusters.rs` | No, and [repaired](#repairs) | Four expected failures became [stated limits](711-one-init-for-each-key.md). Those of issues 10 and 272 became tests of their remedy, and the two of issue 55 were deleted. |
| `node/tests/cluster/bulk.rs` (90bf6fcd) | Yes | Its three cases remain. One expected a short page, which broke released behaviour, and now expects the whole page. |
| The simulator's feed reader, with pages of 24 KB and not 64 | Yes | It reads every page until the end, so it checks the same values and more page boundaries. |
| The simulator's consistent index reads, with 24 KB and not 1 MB | Yes | They skip a range that needs two pages. With a counter added, seeds 0 to 59 checked 905 pages and skipped none. |

## Deadlines

| Old test | Now |
| --- | --- |
| `first_write_that_is_followed_is_as_old_as_its_connection` | `writes_that_waited_in_the_accept_queue_…` refuses both writes, and not only the first. |
| `upload_that_waited_for_its_first_read_gets_no_new_deadline` | Merged into `pause_counts_towards_the_deadline_of_an_upload_…`, which runs five cases on a new and on a used connection. |
| `transaction_is_dated_by_the_kernel_also_on_a_busy_connection` | `transaction_that_waited_through_a_pause_is_refused_…` |
| `transaction_states_the_time_since_its_first_bytes_…` | It allows the 5 ms between two polls, where it was exact. Its pause moved to `age_of_a_transaction_includes_a_short_pause_…`. |
| The expected failures of issues 3 and 267 | They test the remedies of those limits. |
| `write_of_unknown_age_is_refused_and_its_retry_applies` | **It had no successor.** The age is unknown only if `getsockopt(TCP_INFO)` fails. With that error injected into a real node, a write applied after a pause of 7 s: [bug 500](../bugs/7500-socket-of-unknown-age-accepts-an-expired-write.md), which now has a test. [Entry 782](782-review-of-changed-tests.md) had noticed the gap and accepted it. |

## Time to live

| Old tests | Now |
| --- | --- |
| Only expired items; an update after the scan; a stale map | `only_expired_items_are_deleted`, `nothing_is_deleted_without_a_current_permit_and_map`, and the simulator's `every_expired_item_is_deleted_and_no_renewed_one` |
| A clock that is ahead, or behind | `one_wrong_clock_neither_deletes_a_live_item_nor_delays_a_deletion` |
| The rate; large items | `unexpired_items_are_read_slowly_and_deletions_follow_the_budget` |
| A hash key that grows faster than the scan | `leaf_that_grows_faster_than_its_scan_stops_no_other_deletion` |
| Restarts within a pass | `elections_within_each_pass_leave_no_expired_item` |
| Four tests of hash ranges and their wrap-around | Nodes no longer share hash ranges. `items_expire_across_splits_migrations_and_elections` covers changes of ownership. |
| No deletion after disabling has returned | At 25ba8a6a only its two halves were tested. 9a94f909 added `leader_that_misses_the_disabling_…` and `disabling_time_to_live_returns_after_its_last_deletion`. |
| A pause under overload; three tests of unavailable groups; two of many tables | They had no successor until 9a94f909: `saturated_storage_pauses_the_deletions`, `group_without_a_quorum_delays_the_expiry_of_its_own_items_only` and `many_small_tables_neither_slow_…`. |

## Later changes, up to 2f9a6b4e

| Change | As strict as before? |
| --- | --- |
| [RocksDB's tests on the native store](910-tests-of-rocksdb-on-the-native-store.md) | Two were not, and are [repaired](#repairs). |
| [Snapshots as files](920-snapshots-as-files.md) | No, and repaired. Two tests of resuming were deleted with that behaviour, and their successors had no bound on the bytes sent. One test has 12 times the data and the same assertion, one planted bug was replaced, and the bound of a message's size is tighter. |
| Streams | Yes. Two tests no longer expect streams to be refused, and the simulator reads with the shipped reader. |
| [Five replicas of the controller](943-five-replicas-of-the-controller.md) | No, and repaired. Six checks of placement and one test of backups accepted too much, which hid [bug 570](../bugs/7570-shrinking-controller-leaves-a-zone.md). |
| The bound of `last_machine_of_a_zone_…` | No, and repaired. |
| The rates in `pacing.rs` | Yes. It expects the [new rates](901-even-merges.md) exactly. |
| `frame_version.rs` | No, and repaired. An earlier version of this entry called it stricter. |
| `control_plane.rs`, `transport.rs`, `test_boto3_streams.py` | Yes. Only calls, imports and the choice of the stopped majority changed. |

## Repairs

Each repaired test failed with the bug in the last column, and passes without it. The names with hyphens stay in `planted-bugs.toml`.

| Test | What it had lost | What it checks now | Planted bug |
| --- | --- | --- | --- |
| `failed_call_of_a_merge_…` | It overwrote with unchanged values. | Each checkpoint changes and deletes keys, and has a state of its own. The store must have the current contents while it is open, and after a restart exactly those of the last completed checkpoint or the interrupted one. | A failed merge drops the newest table. |
| `scan_beyond_the_last_key_…` | The native store keeps its metadata in memory, and counts no work for a first block. | It also counts the bytes of `pread64`, beside a value of 2 MB in a neighboring space. A last scan of that value shows that the counter works. | A scan reads one entry beyond its range. |
| `last_machine_of_a_zone_…` | Its only bound was the planner's formula, on the planner's inputs. | It also requires three more replicas, as its first version did, and the operations guide's 1.5 times the items within 85% of the volume. Only one number of replicas meets both. | The store reports 1.5 times its used bytes. |
| `other_clusters.rs` | No test showed the limits 10, 55 and 272. | All four expected failures are back, as `stated limit N`. One also requires that the old nodes stop serving once the network partition ends. | A node waits for its join addresses without a timeout. |
| `file_copies.rs` | The bytes sent after a fault, an interruption late in a copy, and a receiver with a checkpoint inside the copy. | Two tests have the five faults of the deleted ones. A handoff or a silence costs under two thirds of a copy, as before. A lost source or a restarted receiver costs one copy and not two. Those no longer resume, by design. | A handoff restarts the copy. The copy after a restart is discarded once. |
| The simulator's `check_change`, `is_spread`, `check_replica_counts` and its count of replicas | They required three hosts and zones of five replicas, and accepted three replicas on any cluster. | Five replicas use every host and zone up to five, and none of three or more has over two. The controller has exactly the number of replicas that its cluster's size requires. | `down-node-shrinks-the-controller`, `shrinking-controller-leaves-a-zone` |
| The planner's `assert_spread` and `assert_domain_count` | The same | The same. `spread.rs` also checks every single plan, on 9 to 12 shared machines in up to five zones. | `controller-keeps-only-three-domains`, `zone-gets-the-majority-of-the-controller`, and three replicas from ten machines on |
| `check_creation_during_controller_outage` | It allowed an uncertain restore of its later second in all five cases. Only one needs that. | Each second is tried without `--allow-uncertain`. A refusal must name a group that did not answer, and is accepted only until a second after the last data group's election. The next second must then restore. | Every second after the outage is refused. |
| `frame_version.rs` | It set the upper limit itself. | It also checks a network that was not configured, and `upgrades.rs` sends all 256 versions to a node with the default settings. | A node reads one later version. |

Two guesses were wrong. A copy that starts again at another source sent 1.35 times the bytes of the first, so its bound is two copies and not four thirds.
And a data group's election 500 ms before a second does not make that second certain, because the groups are asked for their timestamps only once a second.

Each numbered row of the known issues was compared with the tests. Only 232 lacked a test of its first sentence, a needed follower that is far behind, and now has an expected failure.
Some rows name several cases and test one: no test has the 50 minutes of 244, or the one-way link of 132.

## Planted bugs since 25ba8a6a

All 31 new or changed entries were run. Seeds 0 to 12 caught the ten that name no test, and 19 failed their tests. Two survived.

| Survivor | Why | Its test now |
| --- | --- | --- |
| `leaves-never-relieve-a-volume` | The rule for large groups evened out the same volumes. | `leaves_relieve_a_volume_although_none_of_its_groups_is_large` |
| `old-release-passes-for-a-running-node` | The controller finds such a node down without that rule. | `sender_whose_release_lacks_the_active_version_is_no_member` |

`scripts/plant-bugs` built only the tests of a bug's own crate and of the simulator, so a run of one bug whose test is in another crate reported it as not caught. It now builds the crates that have the tests.

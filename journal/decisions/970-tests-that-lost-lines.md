# 970: The test files that lost lines after 7d50ad21

**Problem.** Eleven test files had fewer lines in places than at the last release. A test that changes with its code can stop detecting its bug.

**Method.** Each difference between 7d50ad21 and 25ba8a6a was read test by test. No bug was planted. Names lack the prefix `test_`.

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
| `sim/planted-bugs.toml` | Yes | All 117 entries remain, among 210. In 26 the file or the quoted text follows moved code, and the planted change is the same. |
| `controller/tests/planner/model.rs` | Yes | One round of a loop became a function. The limit is still 500 rounds. |
| `node/tests/cluster/other_clusters.rs` | Yes for every test that passed | Four expected failures became [stated limits](711-one-init-for-each-key.md). Those of issues 10 and 272 now test their remedy. The two of issue 55 were deleted, so nothing shows that limit any more; `replacement_with_a_new_key_is_unaffected_…` tests its remedy on real processes. |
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
| [RocksDB's tests on the native store](910-tests-of-rocksdb-on-the-native-store.md) | Yes, with two exceptions. `failed_call_of_a_merge_…` overwrites with unchanged values, so it cannot tell an older version from the current one. `scan_beyond_the_last_key_…` cannot fail on this store, which keeps that metadata in memory. |
| [Snapshots as files](920-snapshots-as-files.md) | Two tests of resuming were deleted with that behaviour: a copy now starts again after the loss of its source or a restart of its receiver. `file_copies.rs` injects the same faults. One test has 12 times the data and the same assertion, one planted bug was replaced, and the bound of a message's size is tighter. |
| Streams | Yes. Two tests no longer expect streams to be refused, and the simulator reads with the shipped reader. |
| [Five replicas of the controller](943-five-replicas-of-the-controller.md) | Yes for groups of three. For a group of five, the simulator requires three failure domains and not five; a test of the planner requires five machines. |
| The bound of `last_machine_of_a_zone_…` | It now follows the measured amplification, in place of a fixed 33 to 77%. It repeats the planner's formula, but the independent check of 15% free space remains. |
| The rates in `pacing.rs` | Yes. It expects the [new rates](901-even-merges.md) exactly. |
| `frame_version.rs`, `control_plane.rs`, `transport.rs`, `test_boto3_streams.py` | Yes. Only calls, imports and the choice of the stopped majority changed, and the first is stricter. |

# 910: Each fault that was tested on RocksDB is tested on the native store

**Problem.** The native store had 13 tests on a real directory, and RocksDB had about 80. Most of those came from bugs that had lost data. Deleting
RocksDB with its tests would have left no evidence that damage tolerance got no weaker.

**Decision.** Port the tests one for one, while both engines still exist, and keep each assertion unless it describes a file that the native store lacks.
We rejected relying on the tests of `crates/store`: they run in memory, and both finds below were in the code between that crate and the kernel.

## What the port found

- One read that returned too few bytes stopped a start with "unexpected end of file". RocksDB had read again. A short read now counts as invalid data, which is repeated.
- A follower at its limit on open files stopped, as it did with RocksDB. Every native write can be repeated, so `EMFILE` now counts as a full disk.
- Two tests held a snapshot to keep deleted keys from being compacted. A native snapshot keeps files, and does not stop merges, so they now fail the merges' writes.

## Old and new tests

Names lack the prefix `test_`. "Same" means the same name. Modules without a file name are in `tests/damage`.

| Old test | New test, or why there is none |
| --- | --- |
| **`main`** | |
| `flipped_bit_costs_the_keys_of_its_block_and_never_changes_a_result` | `blocks::flipped_bit_costs_at_most_the_keys_of_its_block_…`, at the same offsets |
| `scrubber_finds_each_damaged_block_without_a_read` | Same, in `blocks` |
| `compaction_that_meets_damage_finishes_after_the_repair` | `blocks::merge_that_meets_damage_finishes_after_the_repair` |
| `footer_that_is_damaged_while_open_is_rewritten` | `blocks::tail_that_is_damaged_while_open_is_rewritten` |
| `state_survives_damage_to_its_block_and_a_restart_after_the_discard` | The last fault of `manifests::damage_to_one_file_of_the_manifest_costs_nothing`. The state is in the manifest. |
| `block_of_a_file_that_a_backup_links_to_is_not_overwritten` | `blocks::backup_by_hard_links_keeps_its_files_…` |
| `truncated_manifest_is_damage_and_keeps_every_table` | `manifests::truncated_manifests_are_damage_and_keep_every_table` |
| Both `…directory_without_its_store…` | Same, in `lost_tables` |
| **`checkpoint_crash`** | |
| `store_with_a_damaged_metadata_block_opens_at_the_checkpoint_that_it_holds`, `crash_during_the_checkpoint_after_the_discard_of_the_metadata_costs_no_store` | `manifests::store_with_a_damaged_manifest_file_opens_at_the_checkpoint_that_it_holds_after_a_crash`. A manifest has no discarded blocks. |
| `store_that_matches_neither_copy_of_its_damaged_metadata_is_refused` | `manifests::store_that_is_behind_or_ahead_of_the_copy_of_its_metadata_is_refused`, `interrupted_checkpoint_without_either_manifest_file_leaves_the_previous_one` |
| **`durability`** | |
| `directory_entry_of_each_needed_file_…`, `start_is_repeated_if_another_program_…` | Same |
| `start_after_a_failed_sync_ignores_the_cached_pages_…` | Same, in `log` |
| `store_opens_on_a_volume_without_a_free_block_or_a_reserve`, an expected failure | Same, and it passes |
| **`io_errors`** | |
| `one_wrong_or_failed_read_of_the_scrubber_…`, `one_wrong_or_failed_read_does_not_make_a_start_…` | `one_wrong_or_failed_read_of_a_start_a_request_or_the_scrubber_is_no_damage`, with as many reads |
| `block_that_passes_its_checksum_again_is_not_overwritten` | Same, in `blocks` |
| `outage_of_the_device_…`, `unreadable_sector_costs_…` | The tests whose names start so |
| `failed_sync_of_the_manifest_leaves_a_store_that_opens` | `failed_sync_of_a_checkpoint_stops_the_node_and_leaves_a_store_that_opens`, for all five syncs |
| `failed_call_of_a_compaction_is_retried_or_stops_the_node` | `failed_call_of_a_merge_is_retried_or_stops_the_node` |
| The five tests of the log and its segments | Same, in `log` |
| `one_read_of_the_manifest_that_ends_early_loses_no_checkpoint` | Same, in `manifests` |
| `failed_read_of_the_metadata_never_returns_the_previous_checkpoint` | `manifests::failed_read_of_the_manifest_never_returns_…` |
| `failed_reads_of_new_checkpoints_record_no_damage` | `failed_reads_during_checkpoints_leave_no_damage`. No checkpoint is read back, and no file records damage. |
| **`lost_tables`** | |
| `missing_or_truncated_checkpoint_or_compaction_…` | `missing_or_truncated_checkpoint_or_merge_…` |
| `missing_tables_lose_only_the_keys_…`, `missing_table_beyond_the_key_budget_…` | Same |
| `keys_that_a_snapshot_reads_in_a_damaged_block_are_lost_although_they_were_overwritten` | `snapshot_fails_on_a_damaged_block_whose_keys_were_overwritten_also_after_the_repair`. RocksDB patched the block, so a snapshot would have read it as empty. |
| `missing_table_with_over_4096_keys_is_one_report_of_only_those` | `missing_table_with_over_4096_keys_reports_only_those`. It is one report for every 64 blocks. |
| `overlay_reads_every_key_but_those_of_a_missing_table` | `overlay::overlay_reads_all_but_the_lost_keys_…` |
| `missing_table_is_recreated_only_once_the_disk_has_its_space`, `missing_table_on_a_full_disk_is_repaired_by_replacing_the_store` | `missing_table_on_a_full_volume_costs_only_its_keys` |
| `truncated_manifest_on_a_full_disk_…` | `manifests::truncated_manifest_on_a_full_volume_…` |
| **`metadata_copies`** | |
| `damage_to_one_file_of_the_manifest_or_to_its_name_costs_nothing` | `manifests::damage_to_one_file_of_the_manifest_…`, `damage_to_the_files_that_stop_earlier_releases_…` |
| `start_that_is_killed_while_it_tries_a_truncated_manifest_keeps_the_copy` | `manifests::start_that_is_killed_while_it_restores_…` |
| `killed_start_is_not_undone_after_an_earlier_release_has_used_the_store` | No earlier release can use a native store. For old stores, the converter's `manifest_or_its_copy_must_lead_to_the_last_checkpoint` |
| `outdated_copy_of_a_destroyed_manifest_is_refused`, `two_truncated_manifests_are_repaired_by_replacing_the_store` | `manifests::store_without_its_last_generation_is_unchanged_and_is_repaired_by_replacing_it` |
| `destroyed_or_truncated_tails_…`, `destroyed_range_deletions_stay_in_effect` | `blocks::destroyed_or_truncated_tails_of_checkpoints_and_merges_cost_nothing` |
| `destroyed_index_beside_a_destroyed_block_…` | `blocks::destroyed_tail_beside_a_destroyed_block_…` |
| `destroyed_sparse_blocks_lose_only_their_keys_…` | `blocks::destroyed_sparse_blocks_lose_only_their_keys`. Every native table has a key file. |
| `scrubber_replaces_a_damaged_metadata_file_…` | `blocks::scrubber_has_a_table_with_a_damaged_key_file_rewritten` |
| `metadata_file_of_another_table_is_not_used` | `blocks::key_file_of_another_table_is_not_used` |
| `missing_table_file_costs_less_than_the_store`, `table_that_is_missing_with_its_metadata_file_…` | `lost_tables::missing_or_truncated_files_of_a_table_never_change_a_result`. Neither costs the store. |
| **`overlay`** | |
| `recovery_and_repair_of_an_overlay_change_no_file_of_its_source` | Same |
| `start_without_hard_links_names_that_requirement` | None. The native store has no such requirement. |
| **`table_repair`** | |
| `destroyed_indexes_…_are_rebuilt`, `flipped_bit_in_the_properties_…_is_corrected`, `destroyed_footer_costs_less_than_the_store` | `blocks::destroyed_or_truncated_tails_…`, `flipped_bit_…` and `two_destroyed_tails_are_repaired_by_the_key_range_of_their_table`. See below. |
| `sparse_block_with_damaged_values_or_one_flipped_bit_…`, `sparse_block_with_destroyed_keys_loses_no_other_key` | `blocks::sparse_block_with_damaged_values_or_keys_loses_only_its_keys` |
| `sparse_block_with_destroyed_keys_loses_at_least_those`, `…_and_a_destroyed_key_list_…` | `blocks::sparse_block_without_its_key_list_is_repaired_by_its_key_range` |
| `file_with_many_discarded_blocks_passes_the_count_check_of_a_compaction` | `blocks::table_with_many_discarded_blocks_is_merged` |
| `block_that_an_earlier_release_has_discarded_does_not_stop_compactions` | The archive `discarded` in `conversion.rs` |
| **`disk.rs`** | |
| `store_behind_the_metadata_copy_is_damaged_also_during_a_checkpoint` | `manifests::store_that_is_behind_or_ahead_…` |
| `missing_or_truncated_file_is_damage`, `store_without_its_manifest_and_its_current_file_…` | `lost_tables::missing_or_truncated_files_…`, `manifests::store_without_its_last_generation_…` |
| `damaged_block_of_the_metadata_costs_no_store_after_a_crash_…` | `manifests::store_with_a_damaged_manifest_file_…`, with a torn pending file |
| The others, and those of `descriptors.rs` and `scan_steps.rs` | Same |
| **`compaction.rs`** | |
| `store_of_leveled_compaction_opens_and_is_compacted` | The archive `leveled` in `conversion.rs` |
| The others | Same |
| **`conversion.rs`** | |
| The tests that had RocksDB write a store | Same, on archives that those tests wrote. `conversion_that_is_killed_before_any_of_its_system_calls_loses_nothing` is new. |
| `rocksdb_refuses_a_converted_and_a_new_native_store_…`, `rocksdb_refuses_a_native_directory_…` | `converted_and_new_stores_have_the_files_that_stop_earlier_releases` has the bytes that RocksDB refused. |
| **Unit tests** | |
| `compaction/policy.rs`, `compaction/adapter.rs`: merges on a nearly full volume | `full_volume_at_each_operation_…`, `range_deletion_frees_covered_tables_on_a_full_volume_…` and `ample_space_is_traded_for_fewer_merges` of `crates/store`, and `failed_call_of_a_merge_…` |
| `lookup/tests.rs`, `tables/reader.rs`, `tables/adapter.rs`: the second reader of RocksDB's tables | `store_equals_a_map_at_every_merge_step` and `blocks_of_another_table_fail_their_checksums` of `crates/store`, and `batch_of_cold_reads_…` |

## Where the native store loses more

Both cases need damage to two files of one table on one replica. They lose a key range of that replica, which its peers then supply.

- RocksDB's adapter could rebuild an index, or correct one bit, in a table without its metadata file. A native table without both tails loses its key range.
- It could also prove the keys of a damaged block from a checksum. A native block without its key list loses its key range.

Those repairs existed for tables of formats before 8, which had no second file, so that one fault was enough. Every native table has both files from the start.

# Bug 43: A killed restore and the retention period had no test

**Found by** a comparison of the promises with the tests.

**Fix.** `test_restore_completes_although_all_nodes_are_killed_in_each_of_its_phases` cuts the power of all machines four times in one restore. `test_every_retained_second_is_restorable_and_older_objects_are_deleted` writes for four retention periods, and restores each remaining second that had writes after it. Both are in `crates/sim/src/backup/tests/`, and found no defect.

Three more had none. `durability.rs` in `crates/rocksdb/tests/damage` checks that the directory entry of each needed file is synced, and that a start after a failed sync ignores cached pages that the disk lacks.
`test_salvage_of_one_damaged_node_after_a_kill_under_load_needs_both_flags_and_names_each_half_trade` salvages a minority under load. They found no defect.

The tests of bugs 67, 73, 75, 76 and 79 were run with their fixes reverted, and failed.

**Cost.** None.

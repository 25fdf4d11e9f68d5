# Bug 635: a restore with indexes filled the disks for good

**Found by** the independent test of restores.

**Symptom.** A table of 5 MB with 20 indexes was restored onto three volumes of 160 MB. They reached 0 free bytes, the restore hung or failed without freeing anything, and every table refused writes, also after a restart. Two nodes then did not start.

**Cause.** No single step was wrong. Each of these kept the disks full by itself.

| Cause | Fix |
| --- | --- |
| Only the items of a load checked for a full disk, and only for one that its commit needed. Their index entries were delivered regardless, and one follower could use up its reserve. | A group takes neither the items nor the entries of a loading table while any voter is full. |
| The job noticed a full disk only when it sent a load. While it waited for its indexes, it never failed. | It asks every group each 10 s, and fails if one stays full for 10 s. It commits only once its indexes are complete. |
| A full disk also causes a backlog, which refused the job's own state, so it could not record its failure. | The exemption of that state covers the backlog while the group lacks space. |
| Replicated entries took the space that a running checkpoint or merge needed. | Below the reserve, a follower treats that work like a write buffer at its limit. |
| The table's deletion was in the active write buffer, behind a frozen one that did not fit. | A checkpoint that has lacked space for 3 s is replaced by one of both buffers. |
| The manifest holds the unapplied log entries. Its four files grew to twice the largest such state, and never shrank. | They grow by at most 1 MiB more than they need, and shrink again. |
| One file of a pair could get a larger generation while the other could not grow. The next start then needed space for the second copy. | Both files grow before either is written. |
| The log kept the free segments of the burst. | It removes them below the reserve. |

**Tests.** In the simulator, `test_restore_ends_although_full_disks_also_cause_a_backlog`, `test_restore_does_not_load_into_the_reserve_of_one_full_follower` and `test_restore_whose_index_entries_meet_full_disks_fails_and_deletes_its_tables`, which has a power loss.
In `storage/tests/suite/faults.rs`, `test_deletion_replaces_a_checkpoint_that_does_not_fit`, `test_replicated_data_waits_for_a_checkpoint_below_the_disk_reserve` and `test_segments_that_a_burst_has_left_do_not_keep_the_disk_full`.
In `store/tests/engine/space.rs`, `test_manifest_files_shrink_after_a_checkpoint_with_a_large_state` and `test_store_starts_on_a_full_volume_after_its_manifest_could_not_grow`.
Six of the fixes are planted as bugs, and each fails its test.
The independent test's case and its control pass on real processes. Its variant with volumes of 2.2 GB was not repeated.

**A failure on the way.** The test of the replaced checkpoint first failed with the fix, because the in-memory engine charged a checkpoint for its buffer's memory, which includes deleted values. It now charges the entries, as the real store does.

**Cost.** A restore or an import now fails while any one node's disk stays full, although a majority could commit without it. A follower on a full disk lags while it checkpoints or merges.

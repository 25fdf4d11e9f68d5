# Bug 21: A full volume blocked votes, and a volume with a quarter free stayed full

**Found** in entries 260 and 422, and by the independent test of storage in [bug 83](7083-refused-transactions-fill-log.md).

**Cause.** Only a start could use the `reserve` file, so a running voter with a blocked log could not elect a restarted peer. Compaction let overwritten values take all free space, including the reserve below which writes are refused.

**Fix.** A blocked log frees the upper half of that file, and takes it back once there is space. The compaction thresholds count only the space above the reserve.
The error of a compaction that found the disk full is recognized by its status, for EDQUOT too ([bug 82](7082-failed-compaction-blocks-writes.md)).

**Left.** A start needs some free blocks. It fails, with an error that says so, if another program has taken every part of the reserve that earlier starts freed, or if a file system snapshot keeps those blocks.
RocksDB's own writes at a start could be avoided by appending to the old MANIFEST, but that only moves the limit: each start takes a new segment of the log and must record votes, and only a checkpoint,
which needs space, frees a segment. It was not built. `test_store_opens_on_a_volume_without_a_free_block_or_a_reserve` is expected to fail. [Bug 171](7171-halved-reserve.md) made the reserve run out without another program.
The run of entry 422 on a volume of 1,400 MiB was not repeated.

**Cost.** More compaction on volumes that are over about 60% full.

**Tests.** `test_blocked_log_takes_the_reserve_and_restores_it_later` in `crates/storage/tests/suite/faults.rs`; in `crates/rocksdb/src`, the test of `start_reserve.rs`,
`test_overwritten_values_are_merged_before_they_take_the_disk_reserve` and `test_compaction_runs_after_an_earlier_one_has_found_the_disk_full`.

# Bug 633: a bad sector, as real disks report it, was never repaired

**Found by** the independent test of the store, with a block device that fails one sector with `BLK_STS_MEDIUM`.

**How it showed.** In a table, the scrubber repeated its inspection over 100 times a second for ever, or the node exited. In a manifest or the log, every start failed.

**Cause.** Only `EIO` counted as an unreadable sector, and every test injected `EIO`. That is what a read through the page cache gets. The scrubber, the start and the log use `O_DIRECT`, and get the device's own status.
Separately, any successful step of an inspection reset the count of failed inspections, so one that failed in a later step never ended.

**What Linux returns.** This was read in copies of the kernel's source and in patches to it. `iomap_dio_bio_end_io` passes `blk_status_to_errno(bio->bi_status)` to the caller, and `blk_errors` in `block/blk-core.c` has the numbers.

| Status | Number | Source | Unreadable |
| --- | --- | --- | --- |
| `BLK_STS_MEDIUM` | `ENODATA` | `NVME_SC_READ_ERROR` and `NVME_SC_UNWRITTEN_BLOCK` in `nvme_error_status`; `SCSIML_STAT_MED_ERROR` in `scsi_result_to_blk_status` | Yes |
| `BLK_STS_PROTECTION` | `EILSEQ` | `NVME_SC_GUARD_CHECK` and the tag checks | Yes |
| `BLK_STS_TARGET` | `EREMOTEIO` | `NVME_SC_LBA_RANGE`; `SCSIML_STAT_TGT_FAILURE` | Yes |
| `BLK_STS_TIMEOUT`, `BLK_STS_DURATION_LIMIT` | `ETIMEDOUT`, `ETIME` | The latter from `SCSIML_STAT_DL_TIMEOUT` | Yes |
| `BLK_STS_TRANSPORT`, `BLK_STS_RESV_CONFLICT`, `BLK_STS_OFFLINE` | `ENOLINK`, `EBADE`, `ENODEV` | A path, a reservation or the whole device | No: the node stops |

ext4 and XFS define `EFSBADCRC` as `EBADMSG`, and `EFSCORRUPTED` as `EUCLEAN`, for their own damaged metadata. Those count too. As before, data is given up only after repeated reads, between which the device has answered another.

**Fix.** One function, `coppicedb_storage::is_unreadable`, has that list. The converter had a second copy of the mistake. Failed inspections are counted for each table, until one finishes.

**Tests.** `test_medium_or_protection_error_counts_as_an_unreadable_sector`, `test_medium_error_in_a_manifest_or_in_the_log_prevents_no_start` and `test_inspection_that_always_fails_after_its_first_step_stops_the_node`, in `disk/tests/damage/io_errors.rs`. All failed before the fix.

**Cost.** None.

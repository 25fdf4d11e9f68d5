# Keep compaction and deletion working on a full disk

## Problem

A reserve for the log is not enough. We filled a 400 MiB tmpfs with a 1 GiB memory budget, dropped three quarters of the
data, and also filled the volume from outside.

| Version | Result |
| --- | --- |
| Thresholds scaled to the volume; level 0 compacted sooner as space shrinks; a checkpoint every 3 s while full | The drop freed nothing in 20 s. Its tombstone stayed in an upper level. |
| Also a manual compaction of large deleted ranges when space is low | A routine compaction had already hit ENOSPC. RocksDB then refuses any compaction without twice its input free, so the node stayed full. |
| **Also small files, compactions of at most two checkpoints, and shedding at three times the current trigger** | Free space rose from 68 to 291 MiB in 3.1 s, and from 41 to 228 MiB in 0.3 s. Removing an outside file cured three full disks in 0.1-0.3 s. |

`DeleteFilesInRange` needs no free space, but it ignores snapshots, includes its end key, and can remove the file that
holds the tombstone. We did not use it.

## Limits

If another program takes the reserve while a compaction runs, compaction resumes only after that space is returned. On a
volume with no free byte, RocksDB cannot open; the start fails with that cause and succeeds once there is space.

# Write table files without stalling the log

## Problem

At 20,000 item writes/s the median write took under 4 ms, and single seconds had a p99 of 50-300 ms. Sampling the block
device and each thread once a second, beside the generator's timeline, showed three causes.

| Cause | Evidence |
| --- | --- |
| Three replicas wrote and read back a checkpoint at the same time | 430 MB each way in about a second, on a disk that does 900 MB/s. The mean write then took 2.6-3.8 ms, against 0.3-0.4. |
| A compaction deleted its inputs at once | The file system discarded 1.7 GB in one second, and 3.5 GB in another. |
| New files take new page cache | Zeroing pages and first reading them were 20% of all samples. RocksDB's own merging was under 2%. |

The third is worse in a virtual machine that returns free memory to its host, as the development machine does.

## Options

| Option | Verdict |
| --- | --- |
| A store of our own, organized by leaf, with reused extents | Not built. The profile left it under 2% to gain in merging, and all other gains are in file handling. |
| Values stay in the log, and the tree holds pointers | Not built. A cold Query becomes 75 random reads. BlobDB doubled the scan time in entry 017. |
| Direct I/O for tables | Not built. A new leader would find none of its data in memory. It tripled the time of a get in entry 017. |
| RocksDB's `SstFileManager`, to limit deletions | Not built. The C interface cannot set the step below 64 MB, and it solves one cause only. |
| **A file system adapter for table files** | Chosen. About 100 lines of C++ forward to Rust, because the C interface cannot replace the file system. |

The adapter writes 256 KiB at a time with one step in flight, ignores RocksDB's request to evict the file, so nothing is read
back, and renames an obsolete table for the next one to overwrite. What is not reused is truncated in steps of 4 MiB. It
replaces the compaction filter that slept (entry 063). A checkpoint now lasts seconds, so log segments are prewritten by
a second thread.

Level 0 now takes 12 checkpoints instead of 8, and the level below it is twice as large, so that a store of up to 6 GB has no
middle level. By calculation, compaction then writes 1.7 times the checkpoints' bytes for 2.8 GB of data, instead of 3.5.

## Measured

An idle 32-core VM, `scripts/measure/purlane.py --write-rates 22000,30000 --duration 18 --warmup 5`, alternating. Commit 09ec1d5 has
this entry's changes and the key lists of entry 111, which were not measured apart. Cells are the writes' p99 in ms.

| Commit | 22,000 item writes/s | 30,000 | Worst second's p99 of all requests |
| --- | --- | --- | --- |
| 0daaf36 | 52, 11, 8.3 | 203, 128, 37 | 238, 172, 51 |
| 09ec1d5 | 10, 7.5, 12 | 17, 11, 15 | 22, 12, 22 |

These runs had no stall, and the medians did not change. Entry 112 lowered those.

## Backlog: a stop that lasted ten seconds

With `--memory 768MB`, a bulk fill left 36 files in level 0. Writes were then refused until the running compaction ended: in two
runs, 84,000 and 43,000 calls failed in the 16 s after the fill. The larger levels had made an old weakness worse. Writes are now
admitted in proportion to the bytes that compaction writes, at a price that grows with the backlog. In the same commit, the writer
waits for its previous step instead of the current one. The same run then had no failed call, in one run.

## Wrong guesses

- That the first comparison on the idle VM showed no gain. Both builds had shared one target directory, and the second was never
  compiled: all six runs were of the old binary. The five-second build gave it away.
- That compaction's CPU was merging. It was page faults.
- That the stalls were gone. The runs above last 41 s. In six later runs of 60 s at 25,000 item writes/s, three had seconds with a p99 of 63-98 ms,
  nearly only for writes. Their cause was not examined; the end of a compaction is the first suspect.

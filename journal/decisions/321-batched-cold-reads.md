# Wait for the disk once for a batch of cold reads

## Problem

At 15,000 item writes/s with data at four times `--memory 1280MB --direct-io`, prefetch threads took 1.1-1.3 of six cores, or 120-130 us a job. In a profile, context
switches were 31% of that, the device's doorbell 6% and wake-ups 5%. A job took 2.5 switches, at about 15 us each in this virtual machine, and each time resumed with cold CPU caches.

## Options

| Option | Verdict |
| --- | --- |
| RocksDB's `MultiGet` | Not built. Without folly's coroutines it overlaps only the reads of one file. |
| A fiber for each lookup | Not built. RocksDB holds its current version in a thread-local variable during a lookup. |
| A reader of RocksDB's table format | Not built. It would repeat RocksDB's rules for sequence numbers and range deletions. |
| **Run each lookup twice** | Chosen. The file system adapter fails the first pass at its read, and records the offset. All reads are submitted together, and the second pass finds its block in memory. |

Direct reads use `io_submit`, which container runtimes permit, unlike io_uring. Buffered reads use `RWF_NOWAIT` and start a readahead, so a cached block needs one pass. A second thread starts
only for a full batch of 16, so batches grow with the load and no job waits for a timer. A scan's seek uses the same mechanism for the first block of each sorted run, which cut the scan threads'
switches from 2,000-2,300 a second to 1,100-1,300, and their CPU not measurably.

## Measured

Three nodes on six cores, 38,500 players, restarted on one data directory. Commit 5be5f3b against 268ca7c, both without LTO, in this order. Each run has 15 s of warm-up and
two steps of 20 s. Cells are for 15,000 and 19,000 item writes/s. Other clusters and builds shared the machine and the disk, at a load average of 20-60.

| Run | Prefetch us a job | Prefetch switches a job | Writes' p99 ms | Compaction cores | Mean disk write ms |
| --- | --- | --- | --- | --- | --- |
| Old | 129, 120 | 2.5, 2.3 | 23, 52 | 0.15, 0.19 | 0.39 |
| New | 102, 96 | 1.0, 0.8 | 545, 129; the disk's writes stalled for 0.7 s | 0.31, 0.06 | 0.34 |
| Old | 120, 120 | 2.6, 2.5 | 7.5, 26 | 0, 0.08 | 0.15 |
| New | 100, 97 | 0.9, 0.8 | 34, 14 | 0.33, 0.05 | 0.34 |
| Old | 125, 116 | 2.5, 2.4 | 131, 430; a build shared the generator's cores | 0, 0.09 | 0.15 |
| New | 107, 97 | 1.0, 0.6 | 13, 29 | 0.35, 0.06 | 0.25 |

So a miss costs 18% less, which is 0.2-0.3 cores. **These runs show no gain in latency**: it followed the shared disk, and every first step of the new code met a compaction. After a new fill, 60 s at
15,000 had a writes' p99 of 22 ms with the old code, and 41 ms with the new one, when the disk was three times slower already during the fill. That run also failed calls in its warm-up.

With full batches, while the generator read all items, a miss cost 23 us instead of 40, at 67,000 a second instead of 57,000, in one run each. With buffered I/O, `--memory 512MB` and 9,000 item writes/s,
a job cost 112, 114 and 111 us against 125, 124 and 119.

## What remains

One profile of the point reads at 15,000 item writes/s, with about two jobs in a batch. The roofline column is an estimate.

| Stage | us a job | Roofline | Why the gap stays |
| --- | --- | --- | --- |
| Context switches, wake-ups, interrupts | 17 | 0 | A batch sleeps for its jobs and for the disk. Polling on the core thread would move all other rows to the busiest thread. |
| Doorbell | 5 | 5 | One exit to the host for each batch |
| File system and block layer | 17 | 6 | Cold CPU caches. Only larger batches warm them. |
| Filters of up to 15 files, twice | 11 | 2 | RocksDB probes them in sequence. A smaller level 0 costs more compaction than it saves. |
| Index search | 5 | 1 | Dependent cache misses |
| glibc's `malloc` | 8 | 0 | Three block buffers. mimalloc took 52 MiB more (entry 271). |
| Checksum and copies | 3 | 2 | |
| The rest of RocksDB and the job, a flat profile | 22 | 4 | Cold CPU caches, and the second pass |
| Total | 88 | 20 | The same code takes 23 in full batches. |

Scans are 1.3% of the jobs and add 0.2 cores. Nearly every job reads a block, so absent keys and followers cause no needless jobs worth removing.

The item cache holds 380-400 MB of the 1,280, and the peak RSS was 1,150-1,190 MiB. With free memory returned after 100 ms it was still 1,060. Another 128 MB would avoid about a
tenth of the misses by entry 271, but would leave almost no margin to `--memory`.

## What failed

- Waiting for larger batches. Switched every 4 s within one run, a least interval of 0.8 or 1.5 ms between batches lowered the threads' cores from 0.80 to 0.72 and 0.69, and `SCHED_BATCH` to 0.72.
  That is under 2% of all CPU and within the variation of the other threads, and an interval delays a light load. Neither was kept.
- The first reading of the profile blamed checksums and `malloc`. `perf report --comm` with `--sort sym` had credited the context switches to another thread.

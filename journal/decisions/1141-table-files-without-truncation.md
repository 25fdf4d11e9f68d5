# Table files without a truncation

## The problem

On the test machine's disk, a slow write overlapped a stall of the whole device. A preloaded library recorded every write, sync, truncation and rename of three nodes at 3,000 item writes/s for each core,
with `--memory 384MB --direct-io` and 3.8 GB, on six cores of a 32-core EPYC VM whose other cores and disk were busy. A *gap* is 2 ms in which no operation of any node's log ended.

A truncation was 20 to 70 times as likely to span a gap as a write of 256 KiB. The nodes made 42 a second, because a reused file rarely has the size of its new table.
They made 44 more within the last block of a direct write, each of which reads and rewrites that block. Every truncation that frees a block also has a sync of its own.

## Options

One build skipped all truncations of less than 8 MiB in every other window of 2 s, for 40 s. This is one run.

| | With truncations | Without |
| --- | --- | --- |
| Gaps in a second | 5.6 | 2.6 |
| Share of the log's time in batches of over 2 ms; of over 5 ms | 7.5%; 1.1% | 5.2%; 0.6% |
| Time of the checkpoint threads in these calls, ms/s | 398 | 319 |

[Entry 901](901-even-merges.md) and [entry 1021](1021-the-priority-of-merges.md) had seen no gain from this in the p99 of single seconds, which varies too much here as well.

## Decision

- A file may keep an unused end of a bounded size. Readers take all offsets from the manifest, also those of release 0.2.0, so the format is unchanged.
- That applies only with direct I/O, client writes and ample free space. No metric counts the ends, but every decision about space uses the volume's free space, which does.
- A file is chosen at its first write, so one of less than 256 KiB gets a spare of its exact size. A checkpoint sums its entries, where it used the buffer's size with its overwritten values. The estimates of deltas and key files err on the low side.
- Spares start at 4 KiB, and surplus ones shrink by 1 MiB at a time. A step of 4 MiB took 3 ms, and every second one was a gap.
- A small checkpoint reads 64 samples in place of 256, which were about 2% of all reads of the disk.

## Fewer merges: not kept

Merges write 2.3 times as much as checkpoints here. The real tables and policy ran in memory at 1/64 of the size, with Zipf(0.9) and new keys:

| Checkpoint tables; similar deltas; most deltas | Merged bytes over checkpoint bytes | Space over data | Reads of a cold Query |
| --- | --- | --- | --- |
| 12; 6; 8, as now | 2.76 | 1.36 | 5.1 |
| 12; 10; 14 | 2.58 | 1.39 | 6.2 |
| 18; 6; 8 | 2.51 | 1.38 | 5.5 |
| 24; 6; 8 | 2.41 | 1.38 | 6.1 |
| 24; 10; 14 | 2.19 | 1.40 | 7.1 |
| 12; 40; 40 | 2.11 | 1.51 | 10.8 |

Even 24 checkpoint tables and 14 deltas save only a fifth of the merges, or about 1% of the CPU, and every scan would pay for 65% more tables.

## Later changes

- **A merge read the first 256 KiB of all its inputs at once,** which queued 3 to 6 MB before the log, about nine times a second. It now keeps one step queued. In one run of 40 s that switched every 2 s,
  the p99 of the log's batches was 1.32 ms in place of 1.49. The gaps stayed at 2.0 a second, and the share of the time in batches of over 5 ms was higher, 1.1% against 0.3%, from about five stalls.
- **Spares may hold eight write buffers.** With `--memory 4GB`, each node discarded over 500 MB after a merge of checkpoint tables, and its next checkpoints allocated as much again. The gain was not measured.
- **They may always hold 1 GiB.** At 512 MiB, the three nodes discarded up to 220 MB/s while their merges appended 60 MB/s to new files. A run of 64 s with 1 GiB discarded no spare. It costs up to 512 MiB more of the disk for a shard that logs over 4 MB/s.
- **A checkpoint began with a burst.** Its rate grows 16-fold as the active buffer fills, and the last tick before it had seen that buffer nearly full. Until the next tick, it therefore wrote at the disk's speed, and some checkpoints ended in 80 ms in place of 350.
  The backlog now counts only while a checkpoint runs. One run at 3,900 item writes/s for each core switched every 2 s, for 20 s of each setting:

  | | Geometric mean of the seconds' p99, ms | Their median |
  | --- | --- | --- |
  | Before | 9.9 | 9.2 |
  | Without the burst | 9.9 | 8.2 |
  | That, at 1.6 times the log's rate; not kept | 10.4 | 10.2 |

  That is within the noise. The change stays because the burst was never intended, and grows with the write buffer.

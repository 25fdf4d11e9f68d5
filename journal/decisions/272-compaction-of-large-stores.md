# Compact a large store evenly, into files that it reuses

## Problem

With data at four times the memory, each second's p99 followed compaction's rate: 6-9 ms while it was idle, and 30-70 ms at 200-260 MB/s. The rate grew
exponentially during each compaction, on all three nodes at once.

## Size of the level below level 0

One node with `--memory 200MB` on tmpfs, 4,300 players (about 46 write buffers) and 6,000 item writes/s without reads, for 70 s. One run each, at the same time.

| Size, as a multiple of level 0 | Bytes compacted for each byte of checkpoints | Disk MiB |
| --- | --- | --- |
| 2, as it was | 3.1 | 1,169 |
| 1 | 3.1 | 1,190 |
| **0.6** | 2.7 | 946 |
| 0.35 | 4.0 | 1,031 |

A store of up to 1.5 times level 0 keeps the factor 2, and so has no middle level. At full size the gain was small: 4.4 and 3.8 against 4.8 in the minute that
followed a warm-up, and 3.3 in the next minute. A level 0 of 24 files would write 40% less by calculation, but doubles the filters that a miss passes. It was not tried.

## Rate

Compaction now writes at 1-3 times the log's rate, by the size of the store, and speeds up only when level 0 has grown by half. With a fixed factor of
1.25, three nodes alternated between 100 and 350 MB/s. With the factor by size, they mostly stayed between 170 and 290.

## Spare files

The pool of obsolete files dropped its smallest one when it was full. After a bulk fill it was full of level 0 files, which are too large for a compaction to take,
so every file that a compaction could have reused was discarded at once. The disk discarded 430 MB/s, and the writes' p99 was 58 ms while that of reads was 12.

The pool now drops its oldest file. With that and the factor by size, which were not measured apart, discards were 164 MB/s and the writes' p99 14.5 ms, in
one run each. In a longer run, discards fell from 117 to 51 and 22 MB/s in successive minutes, so most of the rest follows from the fill.

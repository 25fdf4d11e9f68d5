# Leveled compaction, eight checkpoints deep, with 16 KB blocks

## Problem

Compaction was 75% of one profile of a write-only run. Reads pay for every sorted run that it leaves. The method is that of
`016-checkpoint-by-ingestion.md`: single runs on a busy machine.

750,000 keys, 256 MiB, 2.5 million uniform writes, one get for each write (91% reach the engine), and a 75-item scan for
every 67 gets:

| Option | CPU µs | Written KB | Get µs | Scan µs | Disk MiB |
| --- | --- | --- | --- | --- | --- |
| Leveled, compaction at 4 files | 40.9 | 15.2 | 15.4 | 207 | 1,808 |
| **Leveled, at 8 files** | 41.0 | 10.6 | 17.4 | 275 | 2,184 |
| Universal, at 8 files | 38.0 | 8.6 | 17.6 | 305 | 2,019 |
| BlobDB | 46.3 | 5.3 | 19.1 | 521 | 3,630 |
| Leveled 8, 4 KB blocks | 48.7 | 10.6 | 18.4 | 475 | 2,199 |
| Leveled 8, `mmap` reads | 34.5 | 11.1 | 13.9 | 191 | 1,936 |

The same keys, 750,000 writes, Zipf 0.9, two gets for each write, no block cache:

| Option | CPU µs | Get µs | Scan µs | p99.9 turn ms |
| --- | --- | --- | --- | --- |
| 8 KB blocks | 37.5 | 7.9 | 358 | 9.5 |
| **16 KB blocks** | 34.8 | 7.3 | 269 | 8.1 |
| 32 KB blocks | 39.7 | 9.2 | 285 | 7.8 |
| 16 KB, direct I/O in compaction | 53.7 | 23.9 | 511 | 31.1 |

## Decision

- Eight files cost the same CPU as four and write 30% less. Small cloud disks run out of bandwidth first.
- Universal writes 19% less again, but a full compaction needs as much free space as the data.
- BlobDB halves the bytes, but doubles the scan time and took 66% more space. Look at it again if the disk is the limit.
- `mmap` was the fastest. It is off because a disk error becomes SIGBUS, and because RSS, 3,119 MiB against 297, no longer
  shows whether a node keeps to its budget.
- Compression is off, and was not measured.

The final settings, writes only at 40,000/s with 1 GiB, at a load average of 30-80: 200,000 keys took 12.8, 15.0 and
15.6 µs and wrote 4.5 KB. 5 million keys took 26.0 µs and wrote 10.9 KB, with a peak RSS of 980 MiB; that run overwrote
less than the whole data set, so steady state will cost more.

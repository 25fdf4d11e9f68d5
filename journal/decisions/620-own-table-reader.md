# Read cold items without RocksDB

## Problem

With data at ten times the memory, the threads for cold reads took 1.6 of six cores at 15,000 item writes/s. In a profile, four fifths of a point read were user code: RocksDB passed about 25 sorted
runs, and did so twice ([entry 321](321-batched-cold-reads.md)). A cold Query waited for the disk several times, since each run read ahead by itself.

## Options

| Option | Verdict |
| --- | --- |
| Parse the fetched block in place of the second pass | Not built. The first pass is the one with cold CPU caches. |
| Use RocksDB's private C++ classes | Not built. It would keep one copy of the indexes, and break with each upgrade. |
| Blocks of 4 KiB | Not built. By [entry 422](422-tiered-slices.md) a read would take 20 us of the disk instead of 23, for twice the index. |
| **An own reader of the table format, with RocksDB behind it** | Chosen. No stored byte changes. |

Entry 321 had rejected such a reader, because it would repeat RocksDB's rules for sequence numbers and range deletions. It needs neither. The order of the files gives the newest version, and whatever a range deletion
could affect goes to RocksDB. So does any failed read or checksum, which keeps one path for damage and makes a reused file harmless.

The key space is cut at each file's first key, so one search yields all files of a key. A range read takes the exact blocks of each run from the indexes, and submits them together.

## Measured

`large_data.py --memory-mib 640` at 15,000 item writes/s, for 20 s after 12 s of warm-up, with plain release builds alternating on the same directories. Other work loaded the machine. The new build also had most of
[entry 621](621-refill-under-load.md), which changed the number of cold reads by under 8%.

| Three nodes | Commit 40d8802 | With the reader |
| --- | --- | --- |
| Cores of the point reads | 1.24, 1.23, 1.23 | 0.59, 0.59, 0.57 |
| Their us for a job | 78, 81, 79 | 39, 39, 40 |
| Cores of the range reads | 0.35, 0.37, 0.31 | 0.10, 0.08, 0.09 |
| Writes' p50, ms | 30, 30, 22 | 4.4, 3.9, 5.4 |
| Writes' p99, ms | 133, 149, 87 | 21, 19, 24 |

Of the 39 us, 22 are the kernel's, 6 the filters, 4 the index and 2 the checksum. The roofline of entry 321 is 20, and assumes no context switch.

## Cost

Indexes and filters are in memory twice, which took 24 of the item cache's 130 MiB here, and each table file has a second descriptor. At 500 GB that is about 1.8 GB more.
The reader loads them after the node has started. It knows only RocksDB's format 7, and its tests fail if an upgrade writes another.

## What failed

- By itself the reader did not save the refill: 213,446 requests were dropped in two minutes, while the survivors used 1.3 of their two cores.
- Its first windows for long scans ended early, because the first block of each run used up their budget. A migration then read on from the disk on the shard's thread.
- At least 1.2 ms between syncs of the log, and waking a second reader for 3 jobs instead of 16. Switched every 2 s at 18,000 item writes/s, the median second's p99 was 11-17 ms for all four combinations.

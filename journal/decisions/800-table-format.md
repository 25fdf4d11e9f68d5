# The tables of the native store

## The problem

With data of ten times the memory, a checkpoint took 3.5 µs for each KB and a compaction 4.1, where a bare merge in C took 0.68. RocksDB also
made us read each new table back to copy its keys. The goal was at most 1.5 µs for each KB, and 20 µs for a cold read in a batch of four.
[store.md](../../docs/internals/store.md) describes the format.

## Measurements

`storage_benchmark DIRECTORY --direct-io --memory-mib 512 --write-count 1500000 --writes-per-second 60000`, with and without
`--native-store`: 2 GB of values of 2 KB in 12 stores, uniform overwrites, on ten cores of a VM whose other cores were busy.
All figures are CPU time, kernel included. A merge's time is divided by the bytes that it writes, and it reads half as much again.

| Three alternating pairs | Native store | RocksDB |
| --- | --- | --- |
| Checkpoint, µs/KB | 0.97, 0.98, 0.95 | 2.08, 2.01, 1.91 |
| Merge, µs/KB | 1.35, 1.39, 1.29 | 3.39, 3.65, 3.26 |
| KB merged for each write | 3.78, 3.65, 3.81 | 3.84, 3.03, 3.85 |
| Bytes read for each write | 5506, 5373, 5554 | 11847, 10036, 11854 |
| All CPU for each write, µs | 11.4, 11.7, 11.0 | 21.8, 19.2, 20.7 |
| Cold value in a batch of four, µs | 14.3, 16.0, 14.3 | 15.6, 18.3, 15.6 |
| Cold Query of 150 KB, µs | 152, 180, 136 | 108, 141, 108 |
| Most tables over a key at that time | 10, 8, 8 | 2, 2, 2 |
| Disk space at the end, MiB | 2818, 2784, 2787 | 2470, 2565, 2440 |

The cold Query is slower. Every table has some item of every player under this load, and RocksDB had just merged nearly everything.
These runs had the first limits of the merges, 25% and 8 checkpoint tables. Compression was off: with it, a merge of random values took 3 µs for each KB before the writer learned to skip them.

## What each change gained

These runs had 1.2 GB, and alternated twice.

| Build | Checkpoint, µs/KB | Merge, µs/KB | Cold value, µs |
| --- | --- | --- | --- |
| The first one, which compressed random values by mistake ([801](801-merge-policy.md)); one run | 1.00 | 3.71 | 19.7 |
| Without that, and with a cursor that steps to the next index entry | 1.00, 0.99 | 1.54, 1.43 | 17.1, 15.8 |
| Abbreviated keys in the index, and CRC-64 | 0.92, 0.97 | 1.29, 1.31 | 14.5, 14.1 |
| The same with blocks of 4 KiB; not kept | 0.85, 0.94 | 1.28, 1.46 | 13.3, 12.5 |

The index search was 15% of a cold read, nearly all of it cache misses in a binary search over prefix-compressed entries. Each group of 16 blocks now has eight bytes of its
start in one array. Blocks of 4 KiB would save another 1.4 µs, but double the index, by about 0.9 GB for 750 GB of data.

A quarter of a merge was the checksum. We guessed that XXH3 without AVX2 was the cause, and that a prefetch would help. Both guesses were mostly wrong:

| ns for each KB | Just read by direct I/O | The same, prefetched | In the CPU's cache |
| --- | --- | --- | --- |
| XXH3 | 253 | 257 | 87 |
| CRC-64/NVME | 223 | 203 | 26 |

The first touch of what the device has written costs 0.2 µs for each KB with any checksum. CRC-64 still saves 0.09 over a read and a write, so it stayed. A CRC is linear,
so the seed and the position are hashed and then combined with it.

What remains of a merge is that first touch, two copies of each value, and the system calls. The second copy, from the block into the file's buffer,
is about 0.07 µs for each KB, and removing it would have tied the table writer to the directory's buffers.

## Other decisions

**There are no restart points in a block.** A point read walks at most 8 KiB of entries that the checksum has just loaded, and a scan decodes the whole block
once, which also serves for the backward direction.

**A cursor is at a bound until its first entry is needed.** Range deletions move that bound without a read. The first extents of all tables are then read in one batch,
and a damaged block fails a scan only when the scan reaches it.

**Scans have a block cache, and point reads do not.** Without it, a backward Query would read its blocks again on the core thread after its prefetch, and so would every poll of a queue.

**The files have no footer.** The manifest has the offsets of the tail. Without a manifest the order of the tables is unknown, so a footer would recover nothing.

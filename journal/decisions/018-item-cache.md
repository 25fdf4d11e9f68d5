# Cache items, not blocks

## Problem

A get that reaches RocksDB costs about 15 µs even from the page cache, in a flat profile of cache misses. The method is that
of `016-checkpoint-by-ingestion.md`. Traffic is Zipf 0.9 with two gets for each write; get times include the generator.

| Option | 200,000 keys, 1 GiB: CPU µs / get µs / engine reads | 750,000 keys, 256 MiB |
| --- | --- | --- |
| All cache memory in RocksDB's block cache | 22.7 / 5.5 / 37% | 57.6 / 12.9 / 72% (a) |
| Item cache filled by engine reads, small block cache | 18.9 / 3.1 / 13% | not run |
| Also filled by buffer hits, and by writes while it has room | 18.2 / 1.7 / 0% | 43.0 / 8.9 / 48% |
| **The same without a block cache** | 15.4 / 1.5 / 0% | 34.8 / 7.3 / 48% |

(a) At a busier time, when the last row took 46.6 / 9.3.

## Decision

A hash table with CLOCK eviction, in front of the write buffers, and no block cache. A range deletion is recorded with an
epoch and checked at lookup, so it costs nothing for each entry. Scans bypass the cache; at 200-300 µs each they now cost
more than the 67 cached gets that come with one.

The store copies each value once, and shares that copy between the buffer and the cache. The first version kept the
caller's `Bytes`, so a 20-byte record could pin a whole network buffer outside the budget. That was reasoned, not measured.

## Pauses of the core thread

A turn of 64 writes takes about 0.3 ms, but the worst of a run took 15-75 ms. Profiles show two causes:

- Huge page faults in the allocator, which are slow on this virtual machine. They are the longest pauses, and remain.
  `MIMALLOC_ALLOW_THP=0` cost about 1 µs a write and left 16-37 ms. `MIMALLOC_PURGE_DELAY=-1` gave 2, 19, 73 and 76 ms.
- mimalloc collecting what the checkpoint worker freed, for up to 7 ms. Freeing a few entries with each write instead
  (commit eb02433) cut that to 3 ms. It raised the core thread's CPU from 4.1-4.2 to 4.5-4.8 µs a write and did not
  improve the worst turn (17, 19, 24 ms against 16, 16, 42), so the worker still frees the buffer.

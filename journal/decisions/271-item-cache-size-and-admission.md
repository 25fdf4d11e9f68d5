# Give the item cache the unused memory, and admit items on their second visit

## Problem

At 15,000 item writes/s, `purlane` makes about 38,000 point reads and 312 Queries a second. With data at four times `--memory`, each
of three nodes leads 1.33 times its memory. By the budget's formula the item cache had 17% of `--memory 1GB`, less the index of
retry records. Raft entries had an eighth of the budget and used 0-2 MiB, and the two write buffers peaked at 1.5 of their 2.5 shares.

## Roofline

A simulation of the workload's keys alone (37,000 players of 76 items, Zipf 0.9). Cells are the percentage of point reads and of
Queries that miss, after 80 s and after 600 s. The cache's size is its share of the items.

| Policy | 13%, 80 s | 13%, 600 s | 27%, 80 s | 27%, 600 s |
| --- | --- | --- | --- | --- |
| CLOCK, as it was: the read after a prefetch set the bit | 39, 55 | 39, 54 | 28, 45 | 27, 42 |
| CLOCK with a counter that ignores that read | 36, 46 | 36, 45 | 26, 38 | 24, 34 |
| **A probation queue with ghosts** | 34, 48 | 31, 39 | 27, 44 | 22, 32 |
| TinyLFU | 34, 48 | 30, 38 | 26, 40 | 20, 30 |
| Admission by the hash key's frequency | 31, 44 | 29, 40 | 25, 38 | 20, 31 |

Knowing every player's rank would miss 27% and 18%. At 8%, about the old size, CLOCK missed 46% and 61%. So size matters more than
policy. TinyLFU would add a counter's cache miss to every hit. Frequency by hash key fits this workload, and would let one
busy hash key with many cold items evict everything. The queue costs nothing on a hit, or while the cache has room.

## Measured

One node with `--memory 512MB --direct-io` on tmpfs, told that it is cold, 6,000 players and 4,000 item writes/s, from second 50 to 70.
The four variants ran at the same time. Figures are for each point read that the node served.

| Change, cumulative | Prefetches | File reads | KB read |
| --- | --- | --- | --- |
| CLOCK with a use counter | 0.306 | 0.417 | 6.3 |
| Probation queue | 0.264 | 0.367 | 5.9 |
| A listed range that lacks at most 12 values is completed by point reads | 0.264 | 0.353 | 5.1 |
| Filters of 14 bits instead of 10 | 0.265 | 0.339 | 4.9 |

The cache now takes whatever Raft entries, write buffers and RocksDB do not use. With `--memory 256MB`, `384MB` and `512MB` it grew from 27,
46 and 61 MiB to 53, 83 and 113, and the peak RSS after a bulk fill went from 242, 354 and 382 MiB to 250, 358 and 439.

## Staying within `--memory`

The first version reached an RSS of 1,573 MiB with `--memory 1280MB`.

| Cause | Change | By itself |
| --- | --- | --- |
| The cache's blocks come from other threads' heaps over time, and mimalloc kept the emptied pages for the thread that had filled them | Pages that were full are shared | 1,573 to 1,269 MiB. In memory, the request threads took 36.7 and 37.4 us a read with it, and 36.6 and 37.8 without. |
| glibc gave each prefetch thread an arena for RocksDB | Four arenas | 83 to 42 MiB, with `--memory 512MB` |
| The peaks of different size classes add up, because free memory is reused only in whole chunks | More headroom, and free memory is returned near the limit | 1,269 to 1,105 MiB from the headroom and smaller indexes. The return acts only on the small budgets above. |

Copying a prefetched value on the core thread did not stop the growth, which was the first guess: that thread's stack of freed blocks
hands out other heaps' blocks. The copy stayed. Letting mimalloc replace glibc's `malloc` saved 13% of a prefetch thread's CPU in one run, but
took 52 MiB more than four arenas, so it was not kept.

# Resident memory within `--memory`

## Problem

A node with `--memory 128MB` reached 210 MiB. One with 640 MB reached 712 MiB while it sent snapshots, and still had 662 when its cache and buffers held 48.

## Cause

Near the limit, a node returned free memory only in whole huge pages, and one live block keeps such a page. Shrinking the item cache frees scattered blocks, so it
does not make room for the Raft entries that take its share. glibc's arenas held about 100 MiB, for 34 MiB of RocksDB's indexes, filters and block cache.

## Decision

If returning huge pages leaves a node above 95% of its limit, it stops using them, returns pages of 64 KiB, and trims glibc's arenas. Below 256 MB it never uses them.

| Peak resident MiB | Before | After |
| --- | --- | --- |
| 640 MB, with the refill of a peer | 675, 712, 713 | 605, 605, 620 |
| 128 MB at 3,000 write requests/s, by mimalloc's variables | 122 | 117 with small purges alone; 106 without huge pages |
| 128 MB at 20,000 write requests/s for 110 s, on shared cores | 240 | **186, 155** |
| 256 MB likewise, overloaded | | **264** |

The two runs at 128 MB took 217 and 222 us of CPU for a request, against 182 before. The builds differ in other changes too, so the cause is not proven.
A node that stays near its limit purges every 100 ms, which [probably costs throughput](427-an-hour-beyond-memory.md).

## Left

The smallest settings are still exceeded in bursts. One sample at a steady load showed 123 MiB, of which 29 were the program's own pages and 6 the item cache, so nothing is left to shrink.
The budget sets aside 48 MiB for the program there, and 192 from 512 MB on. What the bursts hold was not profiled.

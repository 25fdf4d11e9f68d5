# Idle threads kept the memory that cost a node its huge pages

## Problem

A node with `--memory 384MB` and ten times that in data lost its huge pages within a minute of `purlane --variant new-keys`: 336 MB of them became 65. Runs of ten seconds, which each began with a restart, never showed that.
Without any huge pages, a request took 105 and 109 us, against 102 and 96 in the runs between. The method and the hardware are those of [entry 1120](1120-connection-state.md).

A listing of mimalloc's pages explained a resident heap of 331 MB:

| Use | MB |
| --- | --- |
| Live blocks up to 80 KB, of which 35 to 45 are cached items | 110 |
| Larger blocks | 65 |
| Unused parts of mimalloc's pages | 90 |
| Free pages, which the peaks of each kind of block need | 60 |

The heap therefore reached the size at which the node returns memory, and that had two further faults.

- **A purge of whole huge pages splits them too.** mimalloc marks a slice of 64 KiB when it is freed, and keeps the mark when it is reused. If all slices of a huge page have the mark and some are in use, it purges the others one by one.
  One such purge returned 25 MB and split 98. The thread that [restores huge pages](1040-restoring-huge-pages.md) started only after a purge of small pages.
- **The node faulted in memory ahead of its use even if that crossed the threshold,** and so caused the purge itself.

## Decision

1. The ten prefetch threads and the checkpoint threads give up their pages after each batch. Each had kept one page of 64 or 512 KiB for each size class that it used. Giving them up takes 0.1% of all samples.
2. Huge pages are restored after any purge, and up to 11/12 of the setting instead of 9/10. Before Linux 6.1 they cannot be restored, and a node now stops using new ones after its first purge.
3. Nothing is faulted in ahead if it would cross the threshold.

## Result

One build switched the first change, and had the other two in both columns. Each cell lists the three nodes at the end of a run.

| | Threads keep their pages | Threads give them up |
| --- | --- | --- |
| 20 s: resident MiB | 357, 352, 351 | 329, 305, 311 |
| MiB in huge pages | 326, 244, 250 | 298, 274, 280 |
| CPU us for a request | 108 | 103 |
| 75 s: resident MiB | 366, 364, 363 | 343, 329, 350 |
| MiB in huge pages | 120, 76, 96 | 312, 298, 318 |
| Purged ranges | 2,216, 4,407, 1,931 | 0, 0, 0 |
| CPU us for a request | 114 | 106 |

There were only these two pairs. The slower run of the second pair also had more merges, so its difference overstates the gain, which is at most the 5% above.
In the left column the second change restored 20 to 58 MiB within ten seconds of the first purge, and later purges undid that.

## Not kept

| Option | Result |
| --- | --- |
| Setting aside 48 MiB less, for a larger item cache and larger write buffers | Disk reads for a request fell from 0.72 to 0.67, which is worth under 2% of the CPU. One node of three purged again within 20 s. |
| `page_full_retain` of 0 | The pages were as empty as before. |

## What stands in the way

The resident size still grew by 10 to 20 MiB in a minute, so a long run or an overload can reach the threshold. The indexes of retry records grow at the expense of the item cache, and mimalloc reuses the cache's free pages only for small blocks.
A purge that chooses the emptiest huge pages needs an arena with a callback, which was not built.

## A trap

The listing called `mi_heap_visit_blocks` beside running threads, which mimalloc forbids: it changes the free lists of their pages. One node with that probe crashed on a corrupted list, which first looked like a fault of the first change.
A C program with six threads that free each other's blocks gave up its pages a million times without a fault, and crashed within a second once it also listed them. The node's run passed without the probe.
All runs in the table of results had the probe.

# Restoring huge pages after a burst

## Problem

A node above 95% of `--memory` splits the huge pages that have free parts, and disables new ones ([entry 426](426-resident-memory.md)). Every later purge split more of them, and nothing brought them back.
One burst of 6,000 or 8,000 connections at `--memory 512MB` left 76 to 216 of about 360 MiB in huge pages, in ten runs of eleven. The other kept all of them. A node without any takes a tenth more CPU for a request: 66.7 against 60.5 us, side by side on one core.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Enable huge pages again after some time | The kernel then fills in every range that has one resident page, whatever the limit. A node whose fragmentation needs the small pages would cross it again and again. |
| Set aside more memory | [Entry 931](931-the-request-path-on-the-native-store.md) tried that. It costs cold reads, and a burst still crosses the limit. |
| **The node collapses ranges itself, the densest first, up to 90% of the limit** | Chosen. A range that is wholly resident needs no further memory, so the pages in use return even on a node that stays near its limit. |

It needs `MADV_COLLAPSE`, which Linux has since 6.1. An older kernel behaves as before. A collapse blocks page faults while it copies 2 MiB, so the thread has the normal priority and works for 0.5 ms in 50.
It took 0.07% of a core. A purge now uses small pages only while the node is over 95%, so the purges below that split nothing.

## Result

Two single nodes, of 7cf37bb3 and with this change, ran at the same time on one core of a shared Xeon VM whose load average was 60-110. Both were plain release builds, with `--memory 512MB --direct-io` and 600 MB of items.
Each served a closed loop of `purlane --variant new-keys`, after 12 s with 8,000 connections.

| Pair | CPU for a request, us: before; after | MiB in huge pages | Peak resident MiB, which the burst sets |
| --- | --- | --- | --- |
| 1 | 83.2; 79.8 | 152; 388 | 497; 505 |
| 2 | 86.8; 83.1 | 132; 392 | 506; 496 |
| 3 | 71.6; 69.3 | 152; 336 | 526; 529 |
| Control, without the burst | 66.0; 65.4 | 380; 372 | 407; 399 |

**The gain is 3-4% after one burst, of which one point is within the control's difference.** It is below a tenth because the dense pages, which hold the cache, are not split.
Without a burst, these nodes stayed below the limit, and nothing changes for them.

Six earlier pairs showed no gain: the new build took between 1% less and 6% more. Three were open loops on separate cores. In all six, only the new program was on tmpfs, and it was 3% slower even in the pair where both kept their huge pages.
The table's runs have both programs there.

## A trap

mimalloc skips an arena in which nothing was freed since its last purge, even if that purge left all small pages behind. A purge of small pages right after one of huge pages therefore often does nothing.
The earlier code never reset the page size, and so worked at the next check. A node that is still over its limit now starts with the small pages.

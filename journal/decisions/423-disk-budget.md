# Background work yields to clients

## Problem

Checkpoints, compaction, scrubbing, migrations and snapshots each had a rate of their own. The refill of an emptied node gave clients a p99 of 492 ms at only
4,000 item writes/s ([entry 413](413-snapshots-as-repairs.md)).

## The budget

Each read or write of a background thread is timed, and leaves the disk to clients for as long again. That needs no figure about the disk. Work that
must keep up limits its pause, and its debt then delays scrubbing, reclamation and bulk copies.

**Its gain by itself is not known.** One build switched it off for 3 s at a time under a continuous load, but an overload with another cause hid any difference. It did not cure the refill.

## The refill

Three nodes with two cores, 640 MB and 6.2 GiB of data each ran `new-keys` at 12,600 item writes/s, and one lost its disk. Other work shared the machine. Each row is one run.

| Build | Shards' own disk reads | Sent for 6.0 GiB of items | Clients while the snapshots ran |
| --- | --- | --- | --- |
| 088723a | 484 MiB/s | Over 11.8 GiB | 4,040 item writes/s served; p99 of 3.3 s in the median second |
| 8ba889d | 0-2 MiB/s | 6.6 GiB | All served, at a p99 of 50-150 ms, until a node was degraded ([entry 421](421-stalls-beyond-memory.md)) |

| Cause | Change |
| --- | --- |
| A prefetched window left the small block cache before its chunks were read. Each chunk then read 256 KiB of every sorted run on the shard's thread. | A window keeps a copy of its entries. During migrations alone, the shard's reads fell from about 100 MiB/s to 1. |
| A busy receiver dropped chunks, which were sent again after 300 ms | It stages them, and names a pause. |
| The budget sees only the disk, but the survivors lacked CPU | Bulk reads also yield while over 32 reads of requests are pending. This was not measured apart. |

## What failed

- The scan that builds a new leader's retry filters yielded too. Until it ends, each write reads a page of every segment, so it no longer does.
- Yielding can prolong an overload. A saturated sender fell to 6 MB/s, although only its snapshots could relieve it ([entry 427](427-an-hour-beyond-memory.md)).

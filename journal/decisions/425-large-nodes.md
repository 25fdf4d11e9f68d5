# Large nodes, and snapshots that resume

## Problem

A node of Purlane would hold 500 GB in over 100 replicas. None had been measured, and an interrupted snapshot started again.

## Resuming a snapshot

| Option | Verdict |
| --- | --- |
| The receiver follows the log, and pulls its keys like a repair | Built, and slower ([entry 413](413-snapshots-as-repairs.md)). It also changed the rule of the quorum. |
| Checkpoints store the staged copy's cursor | Not built. It changes the stored format, and helps only if the receiver restarts. |
| **The receiver reports its cursor, and the log position at which its copy was exact** | Chosen. Any leader that has the later entries continues from there. |

All members keep the log after the last acknowledged chunk while memory permits, and a new leader compacts nothing for half a second. A directed test interrupts
a copy by a leader transfer, an election and a silence of 8 s.

A copy still starts again if its receiver restarts, stays without chunks for 30 s, or needs entries that the log's memory has lost. That loses
the two replicas that each sender has in progress, of about 4 GiB each at most, and none that is installed. A node that is down for longer than the logs' memory lasts is still sent all its busy replicas.

## What grows with a node

No machine here holds 500 GB, so the last column is calculated.

| Cost | Measured | At 500 GB and 125 replicas |
| --- | --- | --- |
| Heartbeats of a node with 10, 50 and 200 idle replicas, in the replica crate's harness | 133, 666 and 2,666 messages/s; 0.1, 0.5 and 2.2 ms of CPU a second | 1,700 messages/s in shared frames; 0.15% of a core |
| There, in virtual time: new leaders after a kill; leaderships back after the restart | 10 ms; 1.0, 1.4 and 2.6 s | 10 ms; 2 s |
| Opening a store of 1,000 and 3,000 tiny files on tmpfs | 57 and 183 ms | 0.7 s for 12,000 files |
| Restart under load with 6.2 GiB of data, until the node is ready | 0.8-1.4 s | About 5 s, most of it to read the indexes and filters |
| Indexes and filters, inferred from the item cache's size | 22 MiB for 6.2 GiB | 1.8 GB |
| The shard's sum of the files' sizes, on each tick | 0.6 and 1.1 ms with 1,000 and 3,000 files | 4 ms. **Fixed:** compaction sums them. |
| A group that waits to send its snapshot | By reading the code: a cold chunk on the shard's thread, twice a second | 80 such reads a second. **Fixed:** a large store is recognized by its disk space. |
| Refill of an empty disk | About 48 MB/s from one idle sender; 4-20 MB/s from a saturated one | From two senders, 1.5 hours when idle and 3.5-17 when saturated |

The refill is the cost that grows too fast. It is linear, but a cluster of three then has two replicas for hours. A larger cluster rebuilds a lost node on many others at once.

# What a stream of both images costs the recommended cluster

## The question

Why did the 24 machines of [entry 1152](1152-the-recommended-cluster-again.md) serve 102,000 of 250,000 item writes/s with a keys-only index and a stream of both images?
This entry compares the counters of that one run with those of the run before it, on the same machines.

| All 24 servers | Neither, at a fixed rate | Neither, closed loop | Both |
| --- | --- | --- | --- |
| Item writes/s | 250,000 | 466,000 | 102,000 |
| Written to the logs, GB/s | 1.5 | 2.5 | **3.2** |
| Written to the disks, GB/s | 3.5 | 6.1 | **10.3** |
| Cores that the nodes used, of 192 | 56 | 70 | **88** |
| KB in one replica's log for an item write | 2.0 | 1.8 | **10.4** |

## The answer

**The stream makes a write five times as large, so the cluster was past its capacity.** An item has about 2 KB, and a record with both images about twice that. It is replicated and stored once in the queue and once in the shard.
The cluster already logged more bytes than at its peak without feeds. The whole rate would need 7.8 GB/s, which is three times that peak. The index's queues held 15 MB against the stream's 5.3 GB, so it adds few bytes. It was not run alone.

The cluster served 167,000-185,000 item writes/s for three seconds, and then 102,000-145,000 until [bug 780](../bugs/7780-new-shards-flood-one-group.md) began. Even then the deliveries fell behind, so the rate that it can sustain is lower.
The 57% of failed requests are mostly the excess that the generators dropped unsent. Overload also wasted work: the median server recovered 616 transactions a second, against 1.

## What stands in the way

None of this was tried.

- The log entry of a write has the new image twice and the old image once, although each replica could derive the queue's record from the write and its own store. That would save about two fifths of the logged bytes, and changes a format.
- Records pass through the checkpoints and merges of two stores, and the disks wrote three times the logs' bytes.
- A stream starts with a shard for four groups, and doubles at most every 20 s. This load needs eight times its first shards by the limit of 2 MB/s, and all records are queued twice during each resharding.
- The disks had 8 GB, and three ran out of space for merges during the closed loop. A longer run on them measures full disks.

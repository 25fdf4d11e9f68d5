# Keep the records of a prepare in memory until its commit

## Problem

Over plain HTTP, the prepare of a transaction's token logs the date of its request, and the commit reads that record again, to make it cover the
request's retries. Records are found by a range read, which the item cache does not answer, so every transaction made a RocksDB seek on the
shard's thread. In a profile of `purlane` at eight times the memory, `add_token` had 4.4% of all samples, and a tenth of those of the shard's thread.
A prepare that waits for an item read its own records again at each try.

## Options

| Option | Outcome |
| --- | --- |
| Store the request with the ledger intent | Rejected. It changes a stored format and the handoff of a migration, and a repeated prepare would still read the store. |
| A map from the token to its request | Rejected. An import, a replacement and an expiry would each have to keep it current. |
| **A queue of the last second's records, by sequence number** | Chosen. The index still decides which sequence number is current, so the queue cannot be stale. |

A new leader has an empty queue and reads the store, as before, so a replay stays covered after a failover. The queue has at most 4,096 records of a group.

## Measured

One release build switched the queue on and off at random every second, with ten seconds for each setting. Three nodes on six cores of a busy machine served 14,000 item writes/s,
which was near their peak, at eight times the memory.

| Queue | Median p50, p99 of the seconds, ms | Requests over their limit | CPU us of the request, log and prefetch threads |
| --- | --- | --- | --- |
| Off | 11.0, 31 | 45% | 116 |
| On | 6.5, 24 | 20% | 116 |

The CPU does not show the gain, because a shard's thread spends spare time on shorter turns. The queue takes about 3 records of each transaction for one second, and nothing under TLS, which has no replay records.

# Bound a turn by its work, not by its result

## Problem

Two loops on the core thread had a cost that their result did not show.

- **Eviction.** The item cache's clock visited every slot that the cache had ever used. A node that took over a stopping peer's groups
  doubled its retry index, which took the cache's capacity to 0. Each insert then swept all the empty slots twice to evict itself.
- **Scans.** A step ended after 256 KiB of items, and passed any number of deleted keys on the way.

The simulator missed both because it charges a turn a fixed time, its caches hold at most 1 MB, and its engine keeps no tombstones.

## Every loop

| Loop | Bound |
| --- | --- |
| Query, Scan, split scans, migration, snapshots, checksums, read-ahead | 8,192 units of work for each layer of the store. A key is one unit, 2 KiB of a table file is one, and a seek is 128. The step returns the key at which it paused. |
| Stored keys under a range deletion that the leader has not applied | The next step starts after the range |
| The range deletions of a write buffer | Found one at a time, and each is one unit |
| One eviction | The clock visits only occupied slots, and at most 64 |
| A falling capacity | 4,096 evictions a call. The cache keeps 1/16 of its size, so that a prefetched value lasts until its request runs. |
| A rehash of the cache | Its index is divided into tables of about 16,384 entries |
| Purges of tables, expiry of records | They were range deletions already |

Three loops still grow with a write buffer or a group, and were left: a range deletion removes the buffered keys that it covers, the first
write after a checksum's snapshot copies the index of that space's buffer, and a new leader loads its tree and intents.

A range of one hash key that takes several steps would never have entered the item cache. The key lists of adjacent steps are now joined.

## Options for RocksDB

| Option | Verdict |
| --- | --- |
| Scan on a prefetch thread | The core thread repeats the scan, since the write buffers and the leader's overlay are its own. |
| `max_skippable_internal_keys` alone | The `rocksdb` crate hides the key at which the iterator stopped, and 8,192 deleted items can be 3 GB. |
| **That limit through the C interface, and a limit of read bytes in the file system adapter** | Chosen. A step that passes no key repeats with four times the limit. |

## Measured

Three processes on a busy machine, one run each.

| Case | Commit 9f9835b | Now |
| --- | --- | --- |
| `deleted_items.py`: 2,999,000 of 3,000,000 items deleted, p99 of another table's GetItem beside Scans | 395 ms | 10 ms |
| The first such Scan | 895 ms | 786 ms |
| `--memory 256MB --threads 4`, 3.3 million small items, slowest SIGTERM and restart until fully replicated | 48 s | 0.2 s |
| Failed calls of 135,000 in that run | 107,501 | 6,593 |

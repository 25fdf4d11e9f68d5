# An ordered map whose lookups overlap

## Problem

Inserting an item into the write buffer's `BTreeMap` was our largest function, with 6% of the shard's thread under 4-item transactions. Each of its four or five
levels is a cache miss that depends on the previous one, and the standard map cannot preload a path.

## Options

| Option | Result |
| --- | --- |
| Unsorted writes, or a hash table | A scan must sort them first, which stalls the shard ([entry 332](332-rejected-write-path-changes.md)) |
| Followers leave their entries to the checkpoint thread | Not built: a new leader would first apply up to a whole buffer, for an estimated 100-200 ms |
| **`KeyMap`, a B+ tree of two levels** (f1cc514) | Chosen |

A block has up to 64 entries in the order of their arrival, and a sorted array with the four bytes of each key that follow the block's common prefix. So a search reads one
small array and usually one key. The keys of a log entry take each step together, as in the item cache ([entry 330](330-overlapping-cache-misses.md)).
`RangeMap`, which holds routes and leaves, and the leader's overlay use the same map without preloading.

## Result

These are the shard's microseconds for a transaction over three nodes, from one run of both builds by the method of [entry 610](610-cpu-of-a-transaction.md).

| | 4 items: before | After | Hot item: before | After |
| --- | --- | --- | --- | --- |
| Items in the write buffer, with the preloading | 12.7 | 7.8 | 3.9 | 2.7 |
| Lookups of routes and leaves | 8.9 | 4.1 | 4.7 | 2.4 |
| Overlay, and the rest of applying | 14.5 | 11.8 | 4.8 | 4.5 |
| Staged items and bundles, with their copies | 14.9 | 15.8 | 4.4 | 4.3 |

Staged items have sequential keys, which the B-tree already served well.

## Limits

- The upper level is one array, so a block's split moves 8 bytes for every later block. That is up to about 300 KB for a full buffer of tiny items in one group, once in about 44 insertions. This case was not timed.
- Items of one hash key have equal abbreviations in a block that also holds other hash keys. A search then compares their keys, and a preload loads them all.
- Blocks are never merged, only removed when they are empty.

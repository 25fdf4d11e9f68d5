# Queries from the item cache, and cheaper cold reads

## Problem

Every Query went to RocksDB, where it seeks each sorted run and reads every stored version of a hot player's items. More runs in
level 0 (entry 110) would make that worse. With data beyond memory, a Query was read twice: by a prefetch thread and then by the core thread.

## Options

| Option | Verdict |
| --- | --- |
| An ordered cache with a continuity flag for each entry | Not built. Point reads would pay for a tree, and a range deletion would have to visit its entries. |
| **A list of one hash key's sort keys, stored as one more value of the hash table** | Chosen. Eviction, accounting and invalidation already exist. A missing value sends the scan to RocksDB. |
| **Bloom filters that also hold the hash key's prefix** | Chosen, for the first Query of a player. Its gain was not measured. |

In a run of 30 s with 10,000 players, the lists answered 2,249 of one node's 4,349 scans. Most of the rest were a player's first Query.
Their effect on CPU by themselves was not measured: with entry 110, the total at 30,000 item writes/s stayed at 4.8-5.0 cores.

## Cold reads

Three nodes with `--memory 768MB` and 10,000 item writes/s, on a busy machine, one run each.

| Change | By itself |
| --- | --- |
| A read is cold only if its thread's block counter rose | With all data in the page cache, preemption had made reads look slow, and prefetch threads took 0.4-0.5 cores. They now take none there. |
| A prefetch keeps its range and its absent keys | Scans answered from the cache rose from 9% to 53-72%, in runs with different populations. |
| The core thread wakes one prefetch thread, which wakes the next | Not measured. Waking took 2.5% of the samples before. |
| Blocks of 8 KB instead of 16 KB | Disk reads fell from 415-440 MB/s to 270-375, compaction included. Indexes double. |

A miss still costs about 60 us of CPU, mostly for sleeping and waking. Submitting reads through io_uring from the core thread would remove that, but
RocksDB's blocking interface hides the offsets.

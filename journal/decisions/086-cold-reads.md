# Prefetch cold reads, and only those

## Problem

Engine reads ran on the core thread. From the page cache that is the cheapest way, but a read from the disk stopped every
group of the node, and a node had one read in flight.

## Options

| Option | Verdict |
| --- | --- |
| Make `GroupStore::get` asynchronous | Every operation would have to resume in the middle. Not built. |
| Send every cache miss to a thread | Two wake-ups for each put of a new key and each Query, also when all data is cached. Not built. |
| Do that above some data size | The node does not know how much page cache it has. Not built. |
| **Do that while reads are slow** | The engine times its reads, and reports itself cold when 1 in 16 takes over 100 us. |

A request first waits, like one that waits for a migration, until a job has read its keys. It then runs unchanged, so a
prefetch can only cost time. Jobs are data, and a third of the simulator's disks claim to be cold.

## Measurement

One `purlane` run with 512 clients and 800 MB, on nodes with `--memory 256MB` and 64 MiB of page cache. A temporary switch
turned prefetching on and off every 7 s. Two other clusters shared the cores.

| Prefetch | Item writes/s | Median ms |
| --- | --- | --- |
| On | 5,719, 5,182, 5,706, 5,824 | 15-17 |
| Off | 1,514, 2,242, 2,247, 1,875 | 39-58 |

The page cache was limited by evicting table files in turn, four times a second. No memory cgroup was available.
Eviction in turn is worse than the kernel's, but a file can exceed the limit between two
rounds, and the virtual disk has a cache of its own.

## Memory

- A node with `--memory 512MB` reached an RSS of 681 MiB. The shares of the budget added up to all of it, and left out the
  program, the allocator's slack and 55-115 MiB in RocksDB's own heaps. With 192 MiB set aside, and smaller read buffers
  for compactions, the same measurement peaked at 404 MiB.
- RocksDB can keep indexes and filters in a bounded cache, at a cost for every read. They stay outside it, and the item cache
  shrinks as they grow. By calculation, 18 GB of 2 KB items need about 60 MB. That size was not run.
- The index of retry records is still outside the budget, at about 20-40 bytes for each write of the last five minutes.

# The cost of a cold read

## The problem

With data of ten times the memory, the shard's thread is the busiest one, and a fifth of all CPU samples were its calls into the storage. The profile was flat.
Three nodes had `--memory 384MB --direct-io` and 3.8 GB of `purlane --variant new-keys`, on six cores of a 32-core EPYC VM whose other cores and disk were busy.

## Changes

The CPU for a request varied by 5% between runs of one build, which is more than all of these changes gain. The table therefore has shares of all samples, from one profile of each build at 3,400 item writes/s for each core.

| Change | Part of the profile | Before | After |
| --- | --- | --- | --- |
| The search of a block index compares 12 abbreviations at a time, so that their cache misses overlap | `Index::find_block` | 0.99% | 0.70% |
| The filters are probed before a job is created, so a new key does not wait a turn for a job that reads nothing | The rest of the lookup | 1.13% | 1.47% |
| That, a hash set of the absent keys, and evictions that preload the next candidates | The end of a prefetch | 2.72% | 1.74% |
| Tables are opened with `O_NOATIME` | `touch_atime` | 0.19% | None |

A cold Query also collects its values in shared chunks, and no longer in one allocation each, which the shard's thread freed. That was not measured apart.
Together the shard's thread saves about 1.1% of all samples.

## What stands in the way

Half of the point reads miss the item cache, which is what Zipf(0.9) gives for a cache of 2% of the items. Each doubling of the cache removes about a seventh of the misses.
At `--memory 384MB` the cache has only 30 to 54 MB. One sample of the heap and of mimalloc's pages showed where the rest of 350 MB is:

| Use | MB |
| --- | --- |
| Write buffers | 31 |
| Indexes of retry records, which the cache pays for | 17 to 26 |
| Indexes and filters of tables, and the block cache, likewise | 21 |
| Read buffers of the background threads | 17 |
| The program | 22 |
| Free parts of mimalloc's pages. About half are in the heaps of 12 background threads, each of which has its own page of 512 KiB for each larger size class. | 100 |

Not built: one slab for the buffers of a scan, which would return an estimated 25 MB and save 1% to 2% of the CPU at this setting, and nothing on a node of several gigabytes.
Giving the cache the free parts of the pages is unsafe, because a node under overload already peaked at 381 of its 384 MB.

The submission of a read takes 3% to 5% of all samples, nearly all in the kernel.

## Wrong guess

That the prefetches of new keys were many. Their removal lowered the number of prefetches by at most 3%.

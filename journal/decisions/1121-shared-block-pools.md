# Blocks that one thread allocates and another frees

## Problem

Each request thread keeps stacks of freed blocks ([entry 220](220-allocator-cache.md)), but mimalloc's own functions still had 1.5% of all samples on those threads.
An HTTP thread allocates the parts of a write, and the shard's thread frees them. One stack was therefore always empty and the other always full. mimalloc links each block that another thread frees
into a list, and its owner then follows that list twice, with a cache miss for each block.

## Decision

A full stack of a class up to 4 KiB passes its older half to a shared pool, and an empty one takes a batch from there. Both copy only addresses. A thread that finds the pool locked uses mimalloc, so none waits for another.
The pools hold at most 4 MiB.

## Result

The method and the hardware are those of [entry 1120](1120-connection-state.md). A figure is the share of all samples that the two request threads spent in the pools and in mimalloc, in user space.

| | Runs, % |
| --- | --- |
| Before | 1.35, 1.43, 1.48 |
| With the pools | 0.93, 0.81, 1.12 |

The builds did not alternate, and they differ in other changes too. The gain is about 0.5%, which the total CPU for a request could not resolve. Some of the misses may have moved to the first write of each block.

## Also in this step

`Item::write_json` preloads the part of the response that it is about to write. The samples on a stalled store in `write_number_text` fell from 0.10% to 0.05%.

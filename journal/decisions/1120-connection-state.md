# The state of a connection, and the processor's cache

## Problem

Under `purlane --variant new-keys` beyond memory, HTTP had 15-18% of all samples in user space, and no function of it had over 1.3%. Earlier profiles had therefore found nothing to remove ([entry 1031](1031-the-stages-of-a-request.md)).
Sorted by instruction, the samples were not flat: 100 instructions had 4.8% of all samples. Most of them followed the first load from a line of the connection's own state, such as the state byte of a nested future.

A connection had a task of 4.9 KB, a boxed future of 7.3 KB, a boxed timer, an `Arc` around its input, two response buffers and a channel for each request. The kernel's buffers, the items and the merges
push all that out of the second-level cache within the millisecond for which a request waits. A poll then missed once for each nested future, and each miss decided the jump that led to the next.

## Method

Three nodes with `--memory 384MB --direct-io` and 3,840 MB of data served 3,600 item writes/s for each core, on six cores of a 32-core EPYC VM whose other cores and disk were busy. The builds were plain release builds
with frame pointers, and ran alternately for 10 s each. At a fixed rate, saved time becomes smaller batches and more wake-ups, so the total hides part of a gain.
The measure is therefore the samples of HTTP in user space, divided by those of the shard's own work in user space, which did not change.

## Changes

| Step | Before | After | CPU us for a request: before; after |
| --- | --- | --- | --- |
| 1. One allocation for a connection, which each poll preloads at once. Headers as offsets, the timer and the input inline, response buffers that are allocated only for the response, replies in a slab, and preloaded items | 0.50, 0.51 | 0.43, 0.42 | 120, 114; 115, 108 |
| 2. A smaller future, because requests are sent before the first poll and writes are boxed. No task-local variable after the first signature. Keys are cached by the whole `Authorization` before its signature, which is then not parsed | 0.56 | 0.41, 0.41 | 106; 103, 102 |

The parts of a step were not timed separately. Step 2 has one run of the original build between its two. After step 1 the future still had 5.9 KB, and preloading it took 0.5% of all samples, so a test now bounds its size.

A request still makes one receive and one send. The dating of writes adds no system call.

## Not kept

| Option | Result |
| --- | --- |
| The program's code and constants in anonymous huge pages | One process switched at random every 0.5 s under a closed loop. Its request threads took 73.1 us (±0.9) for a request with them and 70.3 (±0.7) without. A likely cause is that the three nodes then no longer share the code in the third-level cache. |

## Wrong guess

[Entry 931](931-the-request-path-on-the-native-store.md) concluded that the state of connections does not miss the cache, because a tenth as many connections were no faster. That does not follow if other work evicts the state, however few connections there are.

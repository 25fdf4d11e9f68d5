# A connection holds only the bytes of its request

## Problem

A burst of 5,000 connections took a node with `--memory 384MB` to 399 MiB, and it had only 136 MiB in huge pages 45 s later ([entry 1122](1122-idle-heaps.md)).
A connection's input buffer grew from 4 to 16 KiB at its first large transaction, and stayed so. [Entry 622](622-smallest-memory-setting.md) did not shrink it, because each request over 4 KiB would then need a second receive.

## Decision

The first read of a request allocates 16 KiB, and shrinks that block to the bytes that have arrived before anything else runs. All connections of a thread therefore read into the same block, which the allocator's cache returns.
An idle connection has no input buffer, and a request of up to 16 KiB needs one receive. The price is one copy of each request. It replaces the preloading of the buffer.

## Result

One node with 800 MB of data served a closed loop of 5,000 connections for 25 s, and then 5,000 item writes/s for 45 s, on shared cores of a busy 32-core EPYC VM. Each build had one run.

| | Before | After |
| --- | --- | --- |
| Highest resident size in samples 3 s apart, MiB | 399 | 361 |
| In huge pages at the end, MiB | 136 | 226 |
| Item writes/s during the burst | 17,000 | 8,900 |

The machine was far busier during the second run, and its build has other changes too, so the first two rows do not show the gain of this change alone.
By the method of [entry 1120](1120-connection-state.md), the CPU did not change: 117 us for a request before, and 116 and 120 after. HTTP had 11.7% of the samples before, and 11.1% and 11.6% after.

## What stands in the way

After a burst, a node stays at the size up to which it restores huge pages, with a third of its heap in small ones. What keeps that memory resident was not examined.

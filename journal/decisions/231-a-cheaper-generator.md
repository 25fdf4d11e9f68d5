# Share the generator's buffers, and reuse its tasks

## Problem

Each call in flight held a request and a response buffer, which a Query grew to 150 KB. With 2,048 clients, 12% of the generator's samples
cleared new pages. In an open loop, each arrival spawned a task, and copying and allocating took 9%.

## Decision

A call takes a buffer from its thread's pool only to write its request, and again once its socket is readable. Idle tasks wait for the next
arrival. The changes were not timed apart. The runs alternated against one cluster, on a busy VM.

| Generator CPU us for each request | Before | After |
| --- | --- | --- |
| Closed loop of 2,048 clients | 36.7, 30.0 | 29.3, 23.6 |
| Open loop at 22,600 requests/s | 39.4 | 37.0 |

The nodes' CPU time for each request fell by as large a share in those closed loops, so the host's noise may explain the difference. The page
clearing is gone from the profile. Most of the rest is in the kernel.

## A test that failed on starved cores

`test_load_repeats_failed_writes` failed 61 times in under 200 s, with 40 copies and 12 busy loops on one core. The mock server applied a write after
its client had timed out and read the item back, and the generator rightly reported a lost write. The mock now drops the request of a disconnected
client, as a node does. With as many copies and loops, 40 of 40 then passed. The test itself is unchanged.

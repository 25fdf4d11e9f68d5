# Bug 790: a saturated leader executes reads that their gateways have abandoned

**Found by** the verification of 3 TB on 500 two-core machines (commit 2c6fa5a9), after five machines had been destroyed.

**Symptom.** Each of 495 gateways had 32 cold Queries of about 150 KB in flight. All collected on the two groups that one machine led, each of which had lost a member. That machine lost about 35% of its CPU to its host, and was not degraded.
It executed about 250 scans/s with a turn delay of 4 to 5 s, but nearly every Query ended with `ThrottlingException`. After a restart of the node, the two new leaders each did about 1,000 reads/s, and the sampled Queries still timed out 30 s later.
The run was ended there, seven minutes into the verification.

**Cause.** A leader whose queue exceeds the try timeout of 2.5 s does almost only useless work:

1. A read carries the remaining time of its call, which is up to 5 s, and not that of its try. `DeferredRequests` is an unbounded FIFO queue, so the leader executes each try that has waited for less than that time. This fits the measured turn delay.
2. The gateway abandons the try after 2.5 s and appends another to the same queue. `handle_late_reply` discards the answer to a client's request.
3. Only an accepted reply reports the queueing delay, so the gateway neither shrinks its window nor pauses.
4. No window is below four calls. With 495 gateways that is 1,980 calls for each group, and the machine served 625 in 2.5 s.

**Test.** In `crates/node/tests/cluster/abandoned_tries.rs`, 21 gateways query one item of a group that has lost one of its three nodes. Each scan takes 50 ms of the leader's thread, so it can return 400 pages in the measured 20 s. It is saturated in all three tests.

| Clients | Try timeout | Turn delay | Pages before the fix |
| --- | --- | --- | --- |
| 84 | 2.5 s | 2.3 to 4.0 s | 14 |
| 42 (control) | 2.5 s | 1.9 s | 400 |
| 84 (control) | 5 s | 4.0 s | 400 |

**The test does not show** why the machine was not degraded. The test's leader has only one peer, whose verdict is not enough. Nor does it show why the new leaders did not recover, although their rate sufficed for one try of each call. Part 2 can double the tries.
The test also lacks the pauses that gateways make above 64 nodes, but those need an accepted reply.

**Wrong models.** With 21 data nodes and no failure, the leadership kept moving, and the clients got their pages. A cost for each sent byte instead of each scan gave replies in waves, and no standing queue.

**Release 0.2.0** (7cf37bb3) has the same mechanism, by reading: the same queue, flow control, try timeout and deadline of a read. Requests are deferred from 65 nodes on. [Bug 510](7510-leadership-returns-to-a-saturated-node.md) was found under the same load, but there the leadership kept changing.

**Fix.** The same mistake was in two queues, and the gateway made it worse.

1. A leader refuses a deferred request that has waited for 2 s, with the new limit `leader_wait_ms`. The refusal reports the delay, and costs no read.
2. A prefetch for a client's request expires after the same time, or at the request's deadline. Its thread then skips it, and the request is refused. That queue held up to 4,096 jobs, and no timer shows it, so even three gateways could collapse a slow disk.
3. A gateway accepts the late answer to an abandoned try of a read or a write, and sizes its window by it. A long turn can still delay an answer beyond the try's timeout.

| Pages of 400 | Before | With part 3 alone | With all |
| --- | --- | --- | --- |
| 84 clients, thread | 14 | At least 200 | 400 |
| 336 clients, thread | 0 | 70 | 400 |
| 336 clients, disk, with or without deferred requests | Not run | 0 | 400 |

**A wrong guess.** The tests of the disk first passed without the fix. A request id was the index of a slab, so the prefetch of an expired request ended the wait of a later one, which then read the disk on the leader's thread.
That takes no time in the test, but blocks a real node. With the expiry alone, 237 of about 800 Queries still did so. An id now also has an ordinal, and the test does not count such pages.

**Other queues.** The queue of an item is [bug 665](7665-hot-item-collapses.md). A suspension already refuses its waiters every 2 s. A relay keeps no queue: it drops frames when it has a backlog, and says so.
A write that waits for a throttled migration or a full batch can get a second try after 2.5 s, which finds the retry record of the first. The first's answer now counts.

**Cost.** A request that would have been served after 2 to 2.5 s at its leader is now sent again. The fix was not run on a cluster of that size.
Three local nodes with starved threads and up to 6,000 connections did not reach the new limit, because the limits of their gateways refused the excess first.

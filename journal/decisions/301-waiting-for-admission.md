# Make excess requests wait, and refuse only the oldest

The VM's other cores were busy, and its speed changed by a third within a run. Each figure is one run.

## Problem

The limit of entry [230](230-overload.md) refused what it did not admit. A refusal harms a client whose backlog would have drained, so limiting began only after 1.5 s, and
delays after 2.5 s. By then each node had 5,000 requests in progress, ran 4-27 turns a second, and recovered up to 450 transactions a second whose coordinators were merely slow.
The first five seconds at twice the peak served about half of it, and the whole 20 s 78% and 71%. After a restart, the same limit refused 58,000-83,000 tries of a backlog (entry 300).

## Decision

A request beyond the limit waits in its connection's buffer, unparsed but for its head. That costs no CPU and does no harm to a backlog, so the limit can start after one window. It
replaces the delayed refusals, their ratio, the API thread's reserve for retries, its admission of every fourth request, and `--prompt-refusals`, which commit 329a5d5 still has.

## Options

Three nodes shared one core, and two such clusters ran at once with different settings, at twice their peak from 7,000 connections. Both values of a pair are from the same time.

| Setting | Goodput | Against | Goodput | Notes |
| --- | --- | --- | --- | --- |
| Oldest first | 98%, 82% | Newest first after 0.2 s | 75%, 83% | Oldest first answered 2% and 13% more, with no refusal, at a median of 360-430 ms against 80 ms |
| A target of 40 ms above the base latency | 91%, 85% | 10 ms | 76%, 63% | Probably smaller batches |
| The same | 87%, 92% | 100 ms | 90%, 91% | No difference |

The oldest goes first until it has waited for 1 s, and then the newest. Newest first is unfair to a backlog: a request that is overtaken once waits until all newer ones are served.
Oldest first alone would make every request wait for 3 s if the clients have enough connections. The threshold makes a pool of up to one second's requests fair, and keeps answers prompt beyond that.

On two cores with 16,000 connections, the first five seconds served 68% and 69% of the peak, at twice and five times that. In three crashes and restarts at 70% of the peak, no try was throttled.

A connection's input buffer now starts at 4 KB instead of 16, since clearing pages was 11% of the samples in the first five seconds. Its gain was not measured.

## A collapse that was found by reading

The base latency rises by 5 ms a second, and did so only while nothing was limited. A cluster with a round trip of 150 ms that starts under load would have stayed at 64 requests a thread for good. Admitting every
fourth request had hidden that. Now a latency that the lowest limit does not remove raises the base (`test_distant_replicas_do_not_limit_the_rate`).

The review of entry 350 showed in a model that threads which share a queue then outbid each other, to 450 ms within a minute. Raising the base slowly near the target stopped that (b9a231c), but
the distant cluster was then still limited after 20 s. So it rises at once only until the target is first met, and is capped at 300 ms, which its slow drift reaches after some tens of minutes in that model. The same review found that large requests kept their permits while they waited for memory. They no longer count, and 1.5 s of slow answers no longer start the limit
without a long queue: that rule only limited the clients of one hot item.

## What the measurement does not show

The generator's pool is what bounds the requests that reach the nodes, as in entry 230. A client with unlimited connections would meet the node's limit of 65,536, and its kernel's backlog after that.
A backlog of half a second takes over a second to drain at half the peak. In runs whose host slowed down just then, the median took 5-9 s to recover.

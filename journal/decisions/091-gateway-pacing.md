# Pacing the gateways of a large cluster

## Problem

A new table has one leader, and every gateway sends to it. In simulation, 300 gateways offered 156,000 requests/s to two
new tables, at 100 us a frame. The roots' nodes got six times the frames that they could read. They lost their leaderships,
4 nodes were marked down, no leaf moved, and in the second 5 s the cluster served 3 requests a second. Refusing at the leader
cannot help, because the cost is paid before the request is decoded.

## Options

| Option | Result |
| --- | --- |
| The congestion limit of `admission.rs` | It needs replies, so it does not bound the first round trip: 1,000 gateways send 100,000 frames in 200 ms. It stays, for a queue of requests that are expensive to execute. |
| A fixed rate for each gateway and group | Not built. It needs a constant for the machine's speed, and would throttle one busy gateway of an idle cluster. |
| Delaying calls inside the router's retry loop | Not built. A delayed prepare keeps its transaction's other intents, which starts recoveries at the ledger's root. |
| A window of calls, with waiting before the request starts | Chosen. |

A window alone keeps one frame from every gateway in the leader's queue: 1,000 round trips of 600 us. Each of a migration's steps
waits that long, and so does a heartbeat. The pause of 16 latencies leaves about one gateway in 17 in the queue.

| Nodes | Offered requests/s | Frame cost | Served in the first 5 s | Nodes with leaves after 5 s | Elections |
| --- | --- | --- | --- | --- | --- |
| 300, before | 156,000 | 100 us | 2,359/s | 5 | 8 |
| 200, after | 104,000 | 150 us | 83,171/s | 61 | 0 |
| 1,000, after | 25,000 | 300 us | 14,667/s | 332 | 0 |

Each row is one run. The rows differ in size because the host was saturated, and the runs after the change include the adaptive
congestion limit and larger migration chunks, which landed at the same time.

## Mistakes on the way

- The waiting requests were first examined every 2 ms. That was two thirds of the simulator's time. They are now examined when
  their group answers or its pause ends, and every 100 ms.
- The first bursts had a fixed size of 32. From 1,000 gateways that is seconds of work, so they now start small. This was
  reasoned, not observed. With the cost per byte that was added to the model at the same time, the first 5 s served 15% less.
- Any reply over 30 ms paused a group for which one request waited. On a cluster that is slow everywhere, that would turn
  200 ms into a refusal. A pause now needs a backlog or a reply over 500 ms. This was also reasoned, not observed.

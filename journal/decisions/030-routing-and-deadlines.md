# Routing, finding leaders, and deadlines

All figures come from real nodes in virtual time (the harness of `crates/node/tests/cluster`: 250 us each way, 300 us a
sync, no CPU cost) or from the router against scripted groups. They count messages and waits, not CPU.

## Leaving a silent leader

A gateway must leave a silent leader in about a second, yet a request may legitimately wait seconds behind an intent, and
a first packet can take as long. A timeout on each try cannot tell these apart, and it aborts every prepare that it hits.
So after 200 ms without any reply from a group, the gateway asks the other members who leads, and moves only if they name
someone else. A 2.5 s timeout remains for replies that vanish without a disconnect. I did not build the plain timeout.

Three nodes, 100 seeds each, median and worst; no request failed:

| Failure | 40 writes sent at the failure | Read behind the failed coordinator's transaction |
| --- | --- | --- |
| Crash | 5.9 ms, 6.4 ms | 303 ms, 352 ms |
| Silence | 1.21 s, 1.23 s | 1.21 s, 1.28 s |

## Deadlines

A write's deadline is expressed in the receiver's clock, from its last reading. Two details were not in the first plan:

- Inputs are only queued, and processed with a clock reading taken after the last one arrived. With one reading at the
  start of a turn, a pause in the middle would let an expired write run, and would date a peer's reading too early.
- A disconnect forgets the reading. A write that is then sent to the dead node cannot be executed, so losing it is not an
  unknown outcome, and a prepare needs no abort round.

## Gossip

The plan was three random sources for each node. With pulling, a node that nobody chose never spreads its news: only 942
of 1,000 nodes were anybody's source. One source is now the successor on the ring of ids, which covers all of them.
An idle node sends 49 frames a second in a cluster of 3, 59 in one of 30 and 59 in one of 100, Raft and control plane included.

Gossip can be frozen, to measure stale caches. A frozen gateway needs at most one redirect after ten splits and migrations
in the test. My first path compression added the cached routes inside each forwarder's range, up to a cap and in key order.
That test passes with it, but a range with more routes than the cap can miss the very key that was asked for. The leader
now adds that key's route itself.

## Admission

A bound on requests in flight has to be large, so that a failover at peak load refuses nothing. It is then too large for a
slow group. With a group that serves 4,000 writes/s offered 20,000 for 10 s, the bound alone let requests time out. With
refusal once replies stay above 200 ms, none did and the group never idled. The queue peaked at 5,636 requests (1.4 s).

## Cost at low load

One request every 40 ms on three nodes, with idle traffic subtracted:

| Request | Frames | Syncs | Latency |
| --- | --- | --- | --- |
| Read, leader confirms with a round | 5.3 | 0 | 835 us |
| Read, gateway's voter as witness | 2.6 | 0 | 502 us |
| Write | 5.5 | 3.0 | 1.13 ms |
| Transaction of 4 items in up to 2 groups, plus the ledger | 36.0 | 19.5 | 1.32 ms |

A lone transaction is expensive because its three steps after the answer find no other traffic to share entries with. That is not optimized.

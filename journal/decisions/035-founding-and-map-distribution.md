# Founding, and how the map spreads

## Problem

An emptied node must never serve an empty database, the first node has no join address to find its cluster again, and
1,000 nodes must learn each change without 1,000 requests to one controller.

## Founding

- A `Found` request to a fresh controller group was dropped before it was written: a call is routed by the map, so the
  founder needs a map anyway. It now stores version 1 itself, and the first controller leader copies that into its store.
  Version 1 never leaves the founder, which makes it safe to create the group again after a crash.
- Asking "are you in a cluster?" is not enough for two `init` commands at once: both get "no". The question reserves the node
  for 10 s. In the test, with the second command 0-100 ms after the first, never more than one succeeds. Both can fail.
- An emptied first node can only be found by the others. Greeting only nodes that the controller has marked down would leave
  3.5 s in which `init` founds a second cluster, and unlimited time without a controller. So every member greets its two
  successors by id twice a second, and `init` waits until its process is 1.1 s old. That delay is the price.

## Spreading

Pulling on a higher version in any frame relies on nodes exchanging frames. I expected Raft traffic to connect all nodes,
and was wrong: preferring existing peers yields islands (2-7 peers a node in a new cluster, see 036). The greetings connect
them, and the reply to each report carries the delta, which bounds the delay by the report interval.

Small clusters use a long poll, so that `DeleteTable` can wait for all groups.

Real agents and the real controller over modelled groups, in virtual time with 5 ms a message. Controller time is the wall
time of its own code, without RPC and Raft, in the development profile on a shared 32-core machine; one run each
(`COPPICE_TEST_NODE_COUNT=1000 cargo test -p coppicedb-controller --test cluster large -- --nocapture`):

| Phase | 100 nodes | 1,000 nodes | Messages a node and second, at 1,000 |
| --- | --- | --- | --- |
| `init` until fully replicated | 2.4 s, 1.2% of a core | 8.2 s, 25% | 5.6 (7.5 kB) |
| Idle | 0.17% | 0.9% | 4.0 (123 B) |
| A new table reaches every node, without client or Raft frames | 0.47 s | 0.63 s, 2.8% | 6.4 |
| 1% of the nodes lost, until repaired (30 s of it is the timeout) | 30.7 s, 0.18% | 36.2 s, 2.0% | 3.9 |

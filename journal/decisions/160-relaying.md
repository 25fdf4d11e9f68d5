# Relaying frames across a partial partition

## Problem

On 1,000 machines, about twenty had lost their links to many peers and still reached their followers (journal/007). They
stayed leaders, and the gateways that could not reach them had no other path.

## Options

| Option | Result |
| --- | --- |
| The gateway sends a request to a follower, which proxies it | Not built. It needs a second deadline conversion and a second table of tries, and covers neither Raft, the control plane's queries, nor a gateway that is itself the poorly reachable node. |
| The controller moves leaderships off nodes that many gateways name | Not built. It needs the controller, and no leader suits everybody when the broken links are scattered. |
| A relay passes whole frames on, below the router | Chosen. The header's clock reading is still the sender's, so deadlines need no change, and every kind of traffic is covered. |

Relaying sufficed in every test, so no leadership moves. The price is that frames between two nodes can overtake each
other. The simulator already delivered the frames of a failed connection late, and nothing depended on their order.

## Tests

- One simulator run in three ends with a random set of links cut for good, silently or with errors, in one direction or in
  both. It must pass the same checks and timeouts as a run without faults, and after a second cut every gateway must commit a
  transaction and read it back.
- With the search for relays removed, 4 of the first 13 seeds fail.
- Four real processes behind proxies, one of which reaches a single peer, serve a load with known results through that node.
- In `coppicedb-sim scale` with 100 nodes, cutting two machines from half of the others failed no request of 2,500 a
  second. The p99 was 306 ms for 5 s, and then 14 ms as before.

## What was wrong at first

- **Probes of a dead node sustained each other.** A relay counted a forwarded probe as its own traffic for that node, and
  probed it through three more relays. This was found by reading.
- **Probes opened connections.** Two of the three candidate relays were arbitrary nodes. With 1,000 nodes on 100 cores,
  handshakes delayed replies, which started probes, which dialed relays: 23,000 new detours in 10 s, and a fill at 261
  writes/s. Candidates are now connected nodes and one peer of the target, and the timeout grows with the round trips of
  probes. Journal 162 has the rest.
- **Frames through the grid hid a silent direct link** (seed 107). A peer's frames on any path counted as its reply. Only
  those on the path that is being watched do now.
- **The adaptive timeout counted probes that a partition had held.** In the independent fault check, a detour took 3.5-4.8 s
  in place of 0.7 s when another partition had just healed. A sample now counts as at most 0.75 ms for each node.

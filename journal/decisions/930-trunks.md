# One connection for each pair of busy processes

## Problem

On 24 eight-core machines with four shards each, and 32 gateways, `purlane` served 236,000 of 250,000 item writes/s with a GetItem median of 150 ms, while the nodes used a fifth of their cores.
The limit was the packets that a machine's network could carry, about 25,000 a second. A request has four messages, and each shard sent its own batches to each of 150 other shards, so
frames became full only at the longest flush delay. Raft's frames did not wait at all.

## Options

| Option | Outcome |
| --- | --- |
| One network thread for each process | Rejected three times on one machine (entries 131, 222 and 600). It would also limit a large machine. |
| The owner of each of today's connections holds the frames of all local shards | Not built. It merges the frames of four shards, where a trunk merges those of sixteen pairs. |
| **Trunks: one connection for each pair of processes, owned by the shards in turn** | Chosen. |
| One log for all shards | Not built. It changes the directory format, and a shard could no longer be deleted by itself. A least interval between a shard's syncs saves most of the same syncs. |
| One route cache for each process | Not built. It saves at most 0.5 GB of 32, and would put a lock on every request. |

A frame on a trunk changes threads up to twice, so only a shard that sends over 5,000 messages a second uses trunks, and only in a cluster where each shard still owns about two connections.
Three nodes never do. Each payload names the number of active shards of its process, so a trunk needs no agreement through the map, and one that ends is not used again before that process answers.

The owner writes to a connection at most once in twice the median queueing delay, within 0.5 and 16 ms. That replaces the sender's flush delay. It advances the time in the header of a held frame, because the
receiver would otherwise take the wait for queueing, and the interval would feed itself.

A change of trunk can reorder two frames, as the grid does. A shard that stalls delays all frames of the trunks that it owns; before, it delayed those for the remote shards with its index.

## Measured

Nine nodes with four shards each shared six cores of a busy machine, over loopback, where a packet is cheap. This was an earlier version, with an interval of 1-4 ms and the sender's flush delay, and two alternating runs of 3 s.

| Load | Trunks | Socket writes for a request | Thousand requests/s | CPU us for a request |
| --- | --- | --- | --- | --- |
| Closed loop | Off | 1.99 | 7.8, 7.5 | 404, 383 |
| | On | 0.95 | 8.3, 8.4 | 383, 359 |
| 12,000 requests/s | Off | 1.41 | 12.3, 11.4 | 276, 267 |
| | On | 0.76 | 12.5, 11.7 | 267, 285 |

A pair of these processes exchanges only 400 frames a second, against about 2,000 in the large cluster, so this shows the mechanism and not its gain.

The final version ran on 24 eight-core machines with 40 gateways, whose hosts took a fifth of their CPU. Entry 951 has these runs.

| Build | Closed loop, thousand item writes/s | Packets for a request | At 250,000: GetItem p50; the median generator's p99, ms |
| --- | --- | --- | --- |
| With trunks | 258 | 1.04 | 35; 300 |
| The native store without them, two runs | 227, 211 | 1.9 | 74, 87; 571, 463 |
| 7d50ad21 | 189 | 2.0 | 266; 1,397 |

A first run with trunks, on machines that had just started, was far worse: 229,000 in the closed loop, and 212,000 of 250,000 with 28,000 failed calls, while one slow machine stalled all clients. The repeat had no failed call.
No other build ran on new machines, so it is not excluded that trunks bear a slow machine less well. Clients that use HTTP directly stayed below the threshold, and reached 19,000 and 43,000 against 44,000.

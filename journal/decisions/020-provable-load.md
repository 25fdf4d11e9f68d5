# Give each generator thread its own inventory slots

## Problem

Up to 1,000 generator processes share one skewed population. Their conditions must not fail through their own stale
knowledge, every answer must be checkable, and the end must prove ownership although some outcomes are unknown.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Read an item, then write it conditionally | Adds reads to an exact mix, and conditions on hot players fail often. A read of a shared item cannot be judged. |
| Each process owns whole players | Trades never cross processes. At 250 writes/s per process, one hot player at 500/s makes the load uneven. |
| Each process owns items, with the item id as the sort key | A process that starts a later phase cannot find its items without scanning everything, and uniqueness needs a global set of ids. |
| **Each thread owns slots, dealt round-robin over all players** | Chosen. The keys are computable, ids stay within one shard, and every process writes every hot player. |

The price: `purlane` reuses keys, so it leaves fewer distinct tombstones than a game with item ids as sort keys. Two
processes never race for one item, only for wallets; the `history` workload covers races.

Conservation of currency alone cannot see a whole transfer that is lost or applied twice. Each account therefore counts
its updates, and the sum is bounded by the acknowledged and unknown ones. The test that repeats transactions is caught by
this count alone.

## Measured

Against an in-memory server, 395,807 `purlane` requests with 64 in flight had no false condition. The hottest player got
443-487 writes/s in six closed-loop runs and 401-463 in open-loop runs at 20,000 requests/s; the limit is 500.

## Wrong guesses

- I expected the skew to survive any number of shards. With 1,000 shards and only 50,000 writes/s, the hottest player got
  316 writes/s instead of 470: each shard holds one slot of that player, and loses its traffic while that slot is empty.
  At 250,000 writes/s the top 20 players average over 400, which a test asserts.
- The head of the distribution was first flattened for the offered rate. When 350,000 requests/s were offered and 23,000
  sent, the hottest player got 35 writes/s, so overload was tested without skew. It now follows the rate that is sent.

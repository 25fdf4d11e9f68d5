# Migration without a snapshot

## Problem

A leaf must move to another group while it takes writes, with its intents and retry records, and no write may be refused.

## Options

Compared by reasoning; the measured result is in `docs/reference/performance.md`.

| Option | Cost |
| --- | --- |
| Snapshot, then a stream of the log's changes | Pins a store snapshot for the whole copy. A hot item is sent once for each write, so a range that is written faster than the rate limit never converges. |
| **A cursor over live items, plus the set of keys written behind it** | No snapshot. A hot item is sent once for each round. Chosen. |

A chunk is sent only after the entries that it was read from are committed. Staged items would not need that, since an
abort discards them. Retry records do: they go straight into the destination's own records, and an uncommitted one
would later make a retry look applied.

## Who holds requests during the handoff

The first idea was for the destination to hold requests for a reserved range, which saves a round trip. It is wrong: a
gateway with a route from an earlier stay of the range in that group would be held for the whole copy. The source holds
them, from the seal until the activation is acknowledged. That also keeps an uncommitted seal's route out of caches,
where its higher generation could never be corrected.

## Unsealed migrations are not logged at the source

"A new leader aborts an unsealed migration" is then true without any code. The destination finds out by asking.

## Delayed steps

After A to B and B back to A, a delayed copy of the first Reserve and Activate would make B an owner again. Reserve
carries the range's generation, and B refuses it when it has a departure with a higher one.

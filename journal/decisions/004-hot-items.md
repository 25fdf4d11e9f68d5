# Hot items

## Problem

Every transaction of `coppice bench hot-item` writes one shared item. DynamoDB's paper refuses a prepare whose timestamp is not
above the item's, or whose item has an intent. That allows at most one commit for each lock hold time, and none at all from a
gateway whose clock is behind. This entry measures each departure from that rule. Journal 070 covers an older request that meets
a younger intent.

## Method

`scripts/measure/hot_item.py --concurrency 64 --duration 4` with 500 players: three nodes behind proxies that add a 2 ms round
trip, clocks 0, 250 and 500 ms ahead through libfaketime, data on tmpfs. A temporary patch set the three fields of
`ConflictRule` one by one, and made `HybridClock::observe_timestamp` do nothing for the rows without the clock offset. The
gateway retries a refused prepare until the 5 s deadline under every rule. Three runs each, in turn; every run verified. The
first six rows ran three at a time on six cores, since they are bound by latency.

| Rule | Commits/s | p50 ms | p99 ms | Errors in a run |
| --- | --- | --- | --- | --- |
| The paper's, without skew | 134, 116, 152 | 244-305 | 1,892-2,884 | 0 |
| The paper's | 135, 123, 121 | 7-8 | 819-1,303 | 56 |
| Clock offset alone | 134, 119, 129 | 251-319 | 2,228-3,654 | 0 |
| Raised timestamps alone | 123, 127, 162 | 232-315 | 1,622-2,441 | 0 |
| Queueing alone | 248, 133, 230 | 30-58 | 80-356 | 17-33 |
| Escrow alone | 920, 963, 1,139 | 7-8 | 11-44 | 56 |
| Offset, raised timestamps and queueing | 220, 226, 228 | 283-291 | 293-307 | 0 |
| Offset, raised timestamps and escrow | 8,669, 8,883, 9,651 | 6-7 | 11-15 | 0 |
| **All four** | 8,502, 9,489, 9,289 | 7 | 9-13 | 0 |

## What each change does

- **Skew does not lower the paper's rate; it starves clients.** The low latencies of the rows with errors belong to the few
  clients of the gateway with the latest clock. Most others wait for their deadline. The clock offset and raised timestamps each
  cure that alone, and neither adds throughput.
- **Queueing** nearly doubles the rate, to one commit for each hold time (4.4 ms: one round trip to the gateway and one to a
  follower). The item no longer idles while its clients back off. It is also fair: with the clock offset, p99 falls from
  over 2 s to within 6% of the median.
- **Escrow** removes the hold time from the limit. 64 clients are then bound by their own latency; 256 reach about 14,000.
  Alone it gains only sevenfold, because the timestamp check still refuses the gateways that are behind.
- With escrow, queueing adds nothing to this workload, in which everything commutes. It stays for the updates that do not.

`--fail-fast-conflicts` selects the paper's rule with the clock offset, which is the third row.

## Skew at commit cccc7bf

Seven pairs of 10 s on one machine averaged 21,300 commits/s with 500 ms of skew and 23,900 without: 11% less, against a target of 10%. Between machines, three pairs showed no loss. Two guesses were checked with pairs of 6 s beside a build:

- That libfaketime itself costs the difference. With it loaded and no skew, the pairs were 24.5, 33.0, 32.7 against 23.5, 32.7, 35.3 thousand, so it does not.
- That skew caps the rate near 22,000. Three more pairs gave 18.7, 29.8, 21.9 against 24.7, 28.1, 19.0 thousand, so it does not.

Adding the last three brings the mean to 8%, but they were shorter and were run after the misses were seen, so they do not count. Noise and a real cost are not told apart yet.

# Indexes and streams on many machines

## The question

What do a global index and a stream cost on about 100 one-core machines with data beyond memory, and how far do they lag? On three nodes, a group delivers its changes to a few others over loopback; here it has a hundred receivers behind a network.

## The runs

A plain release build of commit 436c0b15 held 31 GB on 100 one-core machines, so each node had 920 MB of replicas. The generators, and with them the stream's consumers, ran on the same cores. Each column is one run, and each was verified.

```sh
COPPICE_DIRECT_IO=true COPPICE_MEMORY=256MB scripts/load-test ... --machine-count 100 --players 2000 --small-leaf-size 64MB --fill-warm-rate 2500 \
    --fill-concurrency 24 --write-rate 200 --concurrency 256 --phases fill,idle:5,hold:40,peak:20,verify
```

The index is that of `COPPICE_BENCH_INDEX=keys-only COPPICE_BENCH_INDEX_READS=consistent`, and the stream that of `COPPICE_BENCH_STREAM=both-images`. The last column enabled the stream on the tables of the one before it, whose `hold` lasted 20 s.

| | Neither | Index | Neither | Stream |
| --- | --- | --- | --- | --- |
| The fill, s | 137 | **712** | 124 | **Stalled** in a separate run ([bug 511](../bugs/7511-fill-with-a-stream-stalls.md)) |
| Closed loop, item writes/s | 65,100 | **32,400** | 58,200 | 34,900, with 0.3% failed |
| At 20,000 item writes/s: failed or dropped | None | **0.18%** | None | **0.56%** |
| PutItem p50 / p99, ms | 46 / 506 | **88** / 963 | 59 / 623 | **119** / 1,737 |
| The nodes' lag, sampled every 3 s, p50 / p99 in ms | | 280 / **1,179** | | 560 / 2,129 |
| Consistent Query, or from the commit to a consumer, p50 / p99 in s | | 4.3 / **14.9** | | 4.5 / **32** |
| Messages for a request | 6.5 | 8.8 | 6.7 | 9.1 |

## The answer

**On these machines, every target is missed except the stream's share of the peak**, which was 60% against 55%. The machines were 88% busy at that rate without either feature, with a third in the network tunnel and a fifth stolen, so every added message waits.

- **A consistent Query takes seconds**, where 300 ms had been expected from the number of groups. It needs a round over all 100 groups, so the slowest machine probably sets its time, and the slowest had a p99 of 3 s for a GetItem. That was not traced.
- **The index's peak of 50-56% understates its writes.** Those slow Queries held about two fifths of the closed loop's requests in flight. An index without them, and one with all attributes, were not run.
- **An index makes a bulk load five times slower, on machines that are 41% idle.** The one node that was inspected had its background budget at the minimum of a tenth of a core, although there was no client traffic besides the load.
  The index's own requests probably count as foreground, which would keep the load at that minimum. That was not tested.
- **The stream's consumers lag far more than its nodes.** They read 93% of the records within the 40 s. Why they fall behind was not traced.

Enabling the stream and passing the script's barrier took 120 s in the last run, for a reason that is not known; `status` showed both streams as enabled after 20 s. Two machines were lost and replaced between the columns, and the first two columns' latencies lack one of them.

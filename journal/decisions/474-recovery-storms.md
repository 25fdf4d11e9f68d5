# A cold ledger, and a storm of recoveries

## Problem

Commit 088723a repeated the overload of entry [251](251-the-overload-repeated.md): 1,000 nodes on 100 one-core machines, two of them cut from half of the others,
4,000 item writes/s, and two machines destroyed.

```sh
COPPICE_MEMORY=160MB COPPICE_THREADS=1 COPPICE_SPLIT_WRITE_RATE=100 COPPICE_SPLIT_READ_RATE=300 \
    scripts/load-test ... --nodes-per-machine 10 --players 100 --write-rate 40 --phases fill,machine-loss:150,verify
```

It collapsed nine seconds into the traffic, before any machine was destroyed. A minute after the load had ended, intents were 213 s old and the machines still saturated.

There were two causes.

1. **The trigger.** A fill sends no transaction, so the ledger was still one leaf. A thousand gateways met it at once, and it could not commit a split.
2. **What sustained it.** Every leader with an overdue intent asked that group for the verdict: 67,000 calls were in flight. They took credits but never waited for one.
   The group's three members executed 265,000 of those queries, and almost none was answered within the 5 s after which a recovery starts again. The nodes
   started 1.08 million recoveries. Each first asked its coordinator, and then polled the circuit breaker every 64 ms, which took the CPU that the three members needed.

The simulator's scale scenario missed it because its tables start empty. Their one leader then holds the transactions back while the ledger splits.

## Changes

| Change | Reason |
| --- | --- |
| A group passes on half of its share of the ledger while that exceeds six times an even share | 1,000 groups get 256 leaves before any traffic, and a growing cluster gets more. Six groups keep one leaf, so three small nodes batch as before. |
| A node has at most one window of recovery tries in flight to a group, and a try's deadline does not run while it waits | The group answers what it gets in time, so every try ends a recovery. |
| A call that the circuit breaker refuses sleeps until the breaker's next turn | No polling, and the nodes return at different times. |
| An attempt older than the request timeout is recovered without asking its coordinator | It cannot be collecting votes. |

A pre-split by the controller was not built. It would need stored progress, and a second rule for clusters that grow.

## Result

The same command served 3,910 item writes/s on machines that were 99% busy. 0.08% of the calls failed, the longest intent lived 7.1 s, and the verification was complete.
That is one run with all four changes. They were not measured one by one, because a run costs 15 core-hours; a scripted test covers the second.

A later commit had an intent of 30.3 s, after the controller's leadership had moved ([401](401-slow-nodes.md)). With that fixed, commit d5f27f0 served 3,905 item writes/s, and its longest intent lived 13.3 s.

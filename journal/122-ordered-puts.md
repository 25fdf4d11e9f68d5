# Transactions that overwrite the same item

## Problem

In the comparison with PostgreSQL, a transaction puts four items on the condition that they exist, and each of the ten hottest
items is in 2.3% of all transactions. A put does not commute, so an item served one transaction for each lock hold time, and a
transaction that waited held its other items. With 96 clients, 39 requests queued for every 100 transactions, and the p99 was
six times the median while cores were idle.

## Options

DynamoDB's paper suggests accepting several prepared puts and applying them in timestamp order. Three ways to do that:

1. **The higher commit timestamp wins.** It is wrong without accurate clocks. The first transaction may already be acknowledged
   with a high vote from another group, and a later one would then be overwritten by it.
2. **Admit only younger attempts, in the order of their prepares.** The younger one can commit on another item that the older
   one has yet to prepare, which is a cycle.
3. **Follow only a transaction that has prepared all its data keys** (e0ea2c2). It takes no further lock, so the order
   is that of two-phase locking, and its timestamp is known, so the follower votes above it. The leader learns this by asking
   the coordinator of each put that it queues. An item without a queue costs no message.

With that knowledge the last participant could also commit at once, which would serve any update. But a coordinator that loses
that vote could no longer propose an abort, and recovery rests on that rule. So a follower must be valid for every outcome of
the puts before it, and no rule of the commit protocol changes.

## Result

One binary with the question to the coordinator on and off, paired as in entry 120, two runs of 4 s:

| Clients | Off: transactions/s | p99, ms | On: transactions/s | p99, ms |
| --- | --- | --- | --- | --- |
| 48 | 9,508, 7,886 | 14.4, 17.2 | 9,985, 7,808 | 11.7, 12.7 |
| 96 | 9,531, 8,152 | 38.6, 48.1 | 10,489, 8,665 | 19.8, 25.7 |
| 192 | 8,774, 8,667 | 83.3, 84.2 | 9,950, 10,562 | 50.7, 43.4 |

Each cluster had about two cores. With 96 clients the median rose from 6.9-7.9 to 8.6-10.2 ms, because the clients no longer
sit in a few queues. CPU for each transaction was 177-236 us with it and 190-237 us without.

It does nothing for a put whose condition names the version that it replaces, as those of `purlane` do. Such a put still waits.

## Checks

The simulator has a new workload of concurrent puts that must raise an item's revision. Seeds 0..1500 passed; seeds 300..1500
ordered 27,438 puts and superseded 2,173. Following a transaction that is not fully prepared was caught at seed 3, and not
superseding an earlier put at seed 5.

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

## All changes together

Six cores for three nodes, data on tmpfs, the clusters measured in turn for 2 s each, at a load average of 20-35. The later
binary is main shortly after 35f4b15, so it also has the changes to storage, sockets and CPU affinity of the same hour.

| Measure | 0daaf36 | Later |
| --- | --- | --- |
| 4-item transactions, 96 clients, thousands/s | 10.0, 10.5, 7.4, 8.5, 10.2 | 17.2, 18.0, 15.8, 17.0, 20.2 |
| Their p99, ms | 39, 38, 60, 49, 39 | 13, 10, 13, 11, 9 |
| Their CPU, us each | 372, 357, 589, 400, 372 | 254, 300, 314, 263, 226 |
| One client's median transaction, ms | 0.80, 0.85, 0.86, 1.12, 1.02 | 0.98, 0.77, 0.75, 0.80, 0.81 |
| Transactions on one hot item, 192 clients, thousands/s | 18.0, 20.6, 29.3 | 22.6, 28.9, 35.5 |
| Their p99, ms | 22, 21, 15 | 23, 12, 9 |

Three minutes earlier, on a busier VM, the later binary made 15,900 transactions/s on the hot item with a p99 of 30 ms, and one
client's median was 1.46 ms against 1.08 ms. One client's latency on a real disk varied too much to compare (1.7-3.0 ms).

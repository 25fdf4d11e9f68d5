# Receivers grant the bytes of deliveries

## Problem

Every group delivers to the owners of a feed's keys. If one group owns most of them, it gets the bytes of all senders at once ([bug 660](../bugs/7660-backfill-floods-one-node.md)).
That happens to a new feed whose spread is slow, to an index with few keys, and to any feed after an outage of its owner.

## Options

Only the third was built. The others were rejected by calculation.

| Option | Why not, or why |
| --- | --- |
| The receiver refuses what exceeds a limit, and the sender backs off | A refused delivery has already crossed the link and been decoded. With one batch of 256 KB from each of 1,500 groups, one wave is 384 MB. |
| Each sender gets an equal part of a fixed window | The part of 1,500 senders is 3 KB, which is below one record. One sender with a backlog would also use a 1,500th of an idle receiver. |
| Small deliveries use such a part, and all others ask for a grant first | The bytes in flight do not depend on the number of senders, a waiting delivery costs the receiver about 100 bytes, and the usual small delivery needs no further message. |

## Details

- **The router asks for the grant**, as one more try of the delivery's call. The search for the leader, the timeouts and the backoff therefore apply to the small request, and the dispatcher knows nothing of grants.
- **Reservations wait at the receiver**, so the window is refilled without polling. They are ordered by their call's deadline, which a repeated reservation keeps, so the oldest delivery cannot lose its position.
- **Feeds take turns**, so a backfill does not delay the index of another table.
- **The window follows the time from a grant to its reply.** A fixed window of 16 MiB is over a second on a link of 12.5 MB/s, and Raft's heartbeats share that link. It shrinks only if no delivery at all is fast, so one slow sender does not shrink it.
- **Deliveries are exempt from flow control.** A reservation can wait for seconds, and a gateway's window for a group can be four credits.

## What did not suffice

Grants alone still failed 7 of 312 writes to another table while 20 indexes were filled on three nodes with `--memory 256MB`, because the write buffers filled up. The pages of a backfill are writes too,
so they now yield as its deliveries do, and their queues are limited by the shard's memory.

The first version let every delivery to a backfilling index yield, although clients' changes are in the same queue. Beside a store that stays behind, they would have filled the queue until the table's writes were refused, and stopped the backfill.
That was found by reading, after the independent test of this fix had reported a slow backfill beside a slow disk. A sender now marks its reservations as urgent once its queue is longer than a backfill makes it, and a backfill keeps one page a second in each group.

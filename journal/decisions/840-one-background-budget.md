# One budget for the background work of a process

## Problem

On six one-core nodes with 9,000 requests/s of the game, whose p99 was 5 ms, a Scan in 8 or 64 segments raised it to 22 or 64 ms, and a load by 8 or 64 clients to 29 or 86 ms.
On a shared disk the load's worst second had 1.2 s. Flow control has one class and reacts at 75 ms of queueing. The other background work had five pacers, none of which looked at requests:

| Pacer | Rule |
| --- | --- |
| Checkpoints and merges | A multiple of the log's rate, and half of the disk's time |
| Snapshots and catch-up | A pause of three round trips, unless the copy would take over 20 s. Every large copy would, and so ran at 64 MB/s |
| Migrations | `--migration-rate`, or a quarter of it |
| A backup's base | `--migration-rate` for each group, all groups at once |
| Time to live | 500 items/s for each node |

## The signal

| Option | Result |
| --- | --- |
| The latency of clients' requests at the gateway | It is what matters, but it includes distance, locks and other nodes' disks, and a node without clients has none. |
| The lateness of timers, as in flow control | Ten samples a second with a resolution of 1 ms are too few for a p99. It is kept for a lone node, which gets no frames. |
| **The time by which each frame is slower than the fastest of its sender** | Chosen. The network already computed it. It has thousands of samples a second in every role, and covers the sender's turn, the receiver's thread and its wait for a CPU. |

The share falls when over 2% of an interval's inputs are delayed. Single runs with pages of 1 MB, as the game's p99 in the median second and the job's items/s:

| Threshold | Scan, 8 | Scan, 64 | Load, 8 | Load, 64 |
| --- | --- | --- | --- | --- |
| No budget | 22.5 ms; 237,000 | 63.5; 249,000 | 28.7; 28,600 | 86.0; 29,000 |
| 3 ms | 10.8; 211,000 | 14.3; 175,000 | 10.2; 13,400 | 14.3; 12,300 |
| **2 ms** | 8.7; 148,000 | 9.2; 103,000 | 6.9; 10,900 | 7.7; 10,900 |
| 1.2 ms, and 4% | 6.7; 91,000 | 9.2; 81,000 | 7.4; 10,800 | 14.8; 8,700 |

A page of 1 MB is one step of over 2 ms on its gateway, so it is a delay by itself, at any rate. The later pages of a Scan therefore have 192 KB while the budget applies. That is below the size at
which the API reads a page a second time after its sample. The first page stays whole, because applications that ignore `LastEvaluatedKey` work on small tables, and would break only under load.

## Where a bulk request waits

| Option | Result |
| --- | --- |
| At its gateway, before it starts | The gateway does not know the leader's load, and a load often has a gateway of its own. |
| At its leader, before it runs | The call holds a credit that the game needs, and the router takes the silence for an outage. |
| **It runs at once, and its response waits** for the longer pause of the two budgets | Chosen. Nothing is held, the router is unchanged, and one place paces Scans, batches, backups and restores. |

The price is that only closed loops are paced, and that the first requests of many clients arrive together. With a limit of 500 ms, N clients always get 2N requests a second. Beyond that, flow control applies as before.

## Result

Three alternating runs of 5 s for each job, as the game's p99 in the median second. The new version was a development build with its assertions, and the old one the release, so the jobs' rates favour the old one.

| Job | 7d50ad21: ms; items/s | With the budget |
| --- | --- | --- |
| None | 3.3, 3.6, 3.5 | 3.8, 4.4, 4.6 |
| Scan, 64 | 28.7, 28.7, 28.7; 426,000-514,000 | 8.2, 8.7, 7.4; 149,000-180,000 |
| Load, 64 | 69.6, 55.3, 14.3, and 98-475 in the worst second; 36,000-43,000 | 10.8, 9.2, 10.2, and 14-28; 12,600-15,800 |
| Start of a backup, worst second | 61, 17, 16 | 6.7, 9.7, 5.4 |

The jobs get about a third of the idle capacity, against a target of 70%. The steps of a job delay requests in proportion to its rate, whatever the pauses between them are, so a higher rate needs a thread that serves requests first.
A running backup's effect on the p99 was below the noise of these runs, in both versions. In one run on cores that other programs saturated, the game alone had 18 ms, and the jobs still got 42,000-67,000 and 3,900-5,200 items/s.

## Wrong guesses

- The first version divided the share among all jobs that had taken a step recently. A job that needs little, such as a checkpoint, then takes a whole part and leaves it unused. Now only the jobs in debt count.
- A share that only grows and shrinks by factors reaches any value beside a job that is limited by something else, and needs seconds to come back. It now stays within twice the recent use.
- Any request made the foreground active, so a backup's own state would have slowed a restore into an idle cluster. Now it takes ten a second, on users' tables.

## What keeps a rate of its own

`--migration-rate` and the 64 MB/s of snapshots remain as upper limits. A migration that relieves a hot leader is charged and never paused, because that leader's budget is at its minimum exactly then.

Checkpoints and merges charge the budget, and keep the rates that follow the log. Slowing them while the foreground is delayed was written and not measured. Near the peak the foreground is always delayed, so it would mostly
add sorted runs to every read. The rule that gives them half of the disk's time also stays, because the signal does not see the disk, and so does the limit for the catch-up from a leader's log.

## The small pages were removed

The client test `test_batches_of_the_largest_size` found that the budget also applies just after a lone client's own requests. Its Scan got pages of 3, 1, 1, ... items instead of 3, 3, 3, ..., on an otherwise idle cluster.
Pages of 1 MB are released behaviour, so the gateway no longer shortens a page. Commit d9fcd9dd has the shortening. The Scan figures above were measured with it, and must be measured again.
The better remedy is probably to encode a page in several steps, which clients cannot observe.

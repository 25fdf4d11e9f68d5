# The rates of copies and of catch-up

## The problem

After snapshots joined the background budget, a checker under random faults waited 62 to 96 s for full replication, with about 300 MB of data ([entry 885](885-independent-test-of-permissions-imports-and-load.md)).
The first guess was that repairs were too slow. Catch-up from disk, on the other hand, was not charged to the budget at all.

## The cause of the wait

A record of `coppice status` every two seconds showed that no group lacked a replica for long. The checker also waits for the moves.
One group had 260 MB, and a canceled drain moved it away and then back. The machine was overloaded, so each move had the least share of the budget: a tenth of a core, at an estimate of 10 µs a KB, and shared with checkpoints.

| The same seed, on two overloaded cores, one run each | Rate of a move | Longest wait |
| --- | --- | --- |
| Keys and values | 4-5 MB/s | Over 120 s |
| [Files](920-snapshots-as-files.md), at an estimate of 1.5 µs a KB | 15-25 MB/s | 42 s |

The move away still runs to its end after its drain is canceled.

## Decisions

**Repairs keep 48 MB/s, in place of 16.** That copies 4 GB in 80 s, and costs less CPU than the earlier minimum did. The rate is now for all copies that a shard sends or receives together.
Before, each copy had a minimum of its own, so a shard with many senders had no limit.

Beside 3,000 requests/s on three nodes, an empty node copied 0.76 GB in 11.0, 10.3 and 12.0 s, and no call failed. The host was too busy to judge the latency.

**Both ends charge catch-up, and the budget decides only the acceleration.** A member always gets twice its group's write rate, so that it gains on the log. The further 16 MB/s fall to 2 while either end is in debt.
The receiver reports its debt with the flag that already told of a backlogged store, so no message changed.

## Catch-up beyond memory

Six nodes in three zones had one core each, `--memory 256MB --direct-io`, and 530 MB of items each. `purlane` made 5,000 requests/s. Each line is one run of a development build, on a host that other programs kept busy.

| Outage | Missed entries | Sent from disk; as snapshots | Until full replication | p99 of each second in the 15 s before the fault; after the return |
| --- | --- | --- | --- | --- |
| One node stops for 60 s | 121 MB | 98 MB; none | Under 10 s | 19-45 ms; 11-17 ms |
| One zone is silent for 100 s | 405 MB | 371 MB; none | 15 s | 16-26 ms; 8-24 ms |

The rest of the entries came from memory. No call failed. The host was too busy for the limit of 10 ms even before the fault, so these runs do not show what the charge itself gains.

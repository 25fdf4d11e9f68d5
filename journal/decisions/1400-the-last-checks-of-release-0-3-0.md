# The last checks of release 0.3.0

Only the fixes of [bug 897](../bugs/7897-fifth-voter-has-no-safe-removal.md) and bug 898 changed the program after these checks.

## What all fixes since 0.2.0 cost the main job

Plain release builds alternated on six cores of an idle AMD EPYC VM, with the commands of [entry 1202](1202-cost-of-the-limits.md) and the later build's generator. The data was in memory, and every run was verified. The host delayed the CPUs for about 0.1 s in each run.

| Thousand item writes/s | 7cf37bb3, release 0.2.0 | d01167e5 |
| --- | --- | --- |
| `purlane` | 48.2, 47.0, 52.1 | 51.7, 58.3, 53.0 |
| Its p99 in the median second, ms | 19, 17, 17 | 17, 15, 16 |
| `purlane` with an index and a stream | 19.2, 21.9, 21.0 | 23.5, 24.8, 24.3 |
| Its p99 in the median second; in the worst, ms | 38, 53, 38; 754, 311, 508 | 38, 38, 39; 51, 53, 45 |
| Thousand records that the consumer read during the run | 60, 0, 68 | 226, 239, 231 |
| `hot-item` | 106, 97, 99 | **97**, 127, 141 |

The fixes and the speed changes together cost nothing that these runs show. They do not separate the two, and they omit the largest known cost, that of [a hot item with an index or a stream](1131-delegated-commits.md).

## The simulator

20,000 new seeds ran, from all ranges: 9,500 on 55ccdd2c, and the rest on three later commits, of which 1,000 on the last. Five failed.

| Seed | Cause |
| --- | --- |
| 1500040738, 1500040923 | Wrong answers after an incomplete rollback; bugs 915 and 916, both fixed |
| 803511 | [An exchange of voters never ended](../bugs/7896-exchange-never-ends.md); fixed |
| 2000041339 | [The report of a recovery omitted a lost transaction](../bugs/7898-recovery-omits-an-inherited-transaction.md); fixed |
| 807660 | [The phase's timeout ignores the seed's tiny migration rate](../bugs/7937-base-scans-exceed-the-phase-of-restores.md) |

Each change of the nodes also makes the 2,000 committed seeds new ones. Two such runs found bug 897, and [571](../bugs/7571-five-restores-exceed-their-phase.md) again.

## Real processes, on commit 70f5044c

- **The record of clients' requests.** The independent test's checker ran for 409 s under 43 faults, with indexes, streams, a backup and restores. One table had 455 MB, against 256 MB of memory for each shard.
  The faults included partitions, slow links, losses of unsynced writes and the membership commands. P1 to P19 held, each with evidence. Three of 196 histories exceeded the limit of the search, and are not verified.
  That checker does not cover TLS, real SDKs, full or damaged disks, wrong clocks or speed, and its check of P6 is weak.
- **The rolling upgrade** from the program of 7cf37bb3 passed on four nodes under load and faults, with its rollback, `finalize-upgrade` and restores across it.

## What the independent tests found

The tests of the day's fixes found faults in five of them: a [wait for a removed node](../bugs/7925-rejoin-waits-for-a-removed-holder.md), an [omitted token](../bugs/7935-restore-omits-renewed-tokens.md), a wrong error for a false condition (688), a restriction that still slipped through (906), and a remainder of 811.
The first two were regressions, and each was ended by giving up a part of the earlier fix. Both times, a rare wrong answer had been closed at the price of something worse.

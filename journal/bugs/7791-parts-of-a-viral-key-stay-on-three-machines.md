# Parts of a viral key stayed on three machines

**Found by** the run on 500 machines with 3 TB, on commit 2c6fa5a9. Two causes that fit its records are fixed. A [later run](../decisions/1350-three-terabytes-after-the-fixes.md) still failed 2.2% of the requests.

**Symptom.** 3.9% of the requests of the `viral` phase failed or were dropped, against 0.10% in [entry 1002](../decisions/1002-terabytes-on-a-thousand-machines.md). Each commit ran once.
Up to 104,000 calls failed in a second during the rise, and 11,000-23,000 from second 22 to 36. The hottest machine had 15,900, 9,800 and 11,100 writes/s in seconds 16, 23 and 32, where the mean was 700-900.
It had 1,100 in second 40, but the key's share of the writes falls from second 35. No check was violated.

## What the records show

| In the phase's 50 s | Store reads, thousands | Logged, MB | Sent, MB | Splits | Finished migrations | Aborted | Leader transfers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The median machine | 64 | 291 | 448 | 0 | 0 | 0 | 0 |
| Machine 63, probably the key's first owner | 188 | 355 | 997 | 18 | 42 | 0 | 0 |
| Machine 85 | 439 | 828 | 2,073 | 20 | **2** | 2 | 0 |
| Machine 238 | 375 | 859 | 1,822 | 15 | **3** | 0 | 0 |
| Machine 322 | 360 | 712 | 1,602 | 12 | **2** | 0 | 0 |

Most of the key was spread: 68 machines finished five or more migrations. Three machines did far more work than any other, and finished only two or three.
None of the three transferred a group or ended the phase degraded, and the host stole 10-13% of their time, against a median of 10%. Machines 85 and 238 had over 8 GB of free disk space.

The records are totals for the phase, without plans or ranges. They do not show whether the three were hot together or in turn, nor why they moved so little.

## Is it a regression?

No evidence points to one, but two single runs cannot exclude it.

- The load planner, the flow control, and the selection, pacing and suspension of migrations are the same as in d2a96c36, which recorded entry 1002. That run's own commit, 436c0b15, is not in the history.
- The changes of [entry 1160](../decisions/1160-saturated-machines.md) move leaderships, and the three machines gave none away.
- The earlier run also had pending migrations, and its viral key also followed a zone outage.
- In the simulator, the failures differ between seeds by a factor of over 1,000 on every commit, and the newest has the lowest medians.

| Commit | Failed requests with seeds 0-5, of about 260,000 | Seconds until no node was hot, of 18 |
| --- | --- | --- |
| d2a96c36 | 97; 15; 5,739; 2,782; 7,222; 15,948 | 10.5; 12.5; 18; 15; 15; 13.5 |
| 6cb107bd | 70,410; 474; 2,985; 281; 1,192; 45 | 18; 13.5; 16.5; 12; 12.5; 12 |
| 1588f416 | 28; 961; 43,725; 68; 70; 195 | 11; 7; 11; 13; 11; 11.5 |

```sh
coppicedb-sim scale --nodes 130 --leaves-per-node 5 --write-rate 10 --split-write-rate 500 --network-latency-us 20000 \
    --slow-connection-percent 0 --start-seconds 2 --load-seconds 6 --surges viral-key --surge-item-bytes 400 --surge-seconds 18 \
    --skip inspection,controller-down,partial-partition,machine-loss,overload,zone-loss,cold-start --seed 2
```

These runs have little data, and do not run the code of real connections. The simulator has no setting for a backlog of migrations, so that was not varied.

## Two causes

1. **A range that went viral during its migration was not divided**, unless it had large, cold leaves ([entry 1012](../decisions/1012-viral-ranges-beside-cold-leaves.md)). Its load counted as moved, so the controller planned nothing for it, and its writes kept the copy from ending.
   Machine 85 received 435 MB more than the median machine, and logged 537 MB more. It sent 1,624 MB more, which is three times what it logged: once to each follower, and once more.
   So nearly every write that it served was probably also copied by its few migrations. The three machines were charged 2 to 3 s of CPU time for migrations, and no machine more.
2. **The migrations of a hot leader yielded to its requests.** They were exempt from the background budget, but their reads of items and retry records still ran in only one tick of six while the disk was busy or over 32 reads were queued.
   The key's first owner paused its background threads for 23 s of the phase, and the three machines for 9 to 13 s, against a median of 0.9 s. Their requests waited ten times as long for the disk as the median machine's.
   Almost no viral write was served before second 16, although the first owner was hot from second 7. The simulator does not pace its disks, so it cannot show this.

**Fix.** A source aborts a migration of the balancer that is 2 s old, once its divisible load is three times both its first load and the write limit. The next migration of those leaves starts with the higher load, so aborts cannot repeat for ever.
An urgent migration now reads the disk without yielding.

**Tests.** `test_range_that_goes_viral_during_its_migration_can_be_divided` and `test_only_a_migration_that_relieves_a_hot_leader_reads_a_busy_disk` fail without their fixes.
No migration was aborted in the six seeds of the command above, so those say nothing about the first fix.

**Cost.** An abort loses its copy. The requests of a leader that is 25% above the mean now share the disk with its migrations, at up to `--migration-rate`.

## What remains

**A saturated owner understates its load, so the first plan can be too narrow.** In a trace of seed 2 on 1588f416, the only plan for the first owner had six destinations, for a reported load of 263 while over 3,000 viral writes/s were offered.
Five destinations then had 2,500-3,900 and needed a second round. In a trace of seed 3, a destination was saturated for 7 s at a load of 300 to 750, and gave that away in plans of one to three parts.
This costs a further round, and did not shape the run on 500 machines, whose first owner finished 42 migrations.

The reports do show that a thread is saturated. But they cannot tell a viral range on a slow machine from an ordinary load there, which a wide plan would scatter for nothing. Only the gateways know what waits for a group, and no message carries that.
`test_saturated_leader_reports_the_load_that_it_is_offered` is expected to fail: a leader that is offered 2,000 Queries/s reports 542.

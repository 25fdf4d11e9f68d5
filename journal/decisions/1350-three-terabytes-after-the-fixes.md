# Three terabytes after the fixes

## The question

The run of [entry 1170](1170-three-terabytes-after-the-speed-changes.md) was never verified, and it showed bugs [790](../bugs/7790-leader-executes-abandoned-reads.md), [791](../bugs/7791-parts-of-a-viral-key-stay-on-three-machines.md) and [792](../bugs/7792-repair-waits-although-the-zone-has-space.md).
With their fixes, and with the new limits on memory and load, does the same run verify every item, spread the viral key and finish its repair?

A smaller cluster cannot answer that. Bug 790 needs the 15,840 concurrent Queries of 500 generators, 791 needs half of 250,000 writes/s on one key, and 792 needs disks that are two thirds full.

## The run

A plain release build of commit 55ccdd2c ran once on 500 virtual machines with two cores and 8 GiB each. That took 549 core-hours, of which 55 went to watching the repair. The tables had no index and no stream.

```sh
export COPPICE_DIRECT_IO=true COPPICE_MEMORY=4GB
scripts/load-test ... --machine-count 500 --players 40000 --write-rate 500 --small-leaf-size 64MB --fill-warm-rate 2500 --fill-concurrency 96 \
    --phases fill:600,idle:60,hold:100,zone-outage:90,viral:50,machine-loss:80,verify
scripts/load-test-report collected --link-rate 94
```

**The cluster held 250,000 item writes/s on 3.07 TB. After a silent zone, a viral key and the destruction of five machines, all 1,499,727,741 items and 20,400,001 accounts were verified.** The viral key still misses its target by far.

## Where the time goes

[Entry 1000](1000-where-the-time-goes.md) says how the limits and shares are counted. The destroyed machines are not in the table.

|  | fill | hold | zone-outage | viral | machine-loss | verify |
| --- | --- | --- | --- | --- | --- | --- |
| Duration, s | 623 | 100 | 90 | 50 | 80 | 224 |
| Limit, s | 7 (18.4 GB at the disk's 2779 MB/s); 196 (18.4 GB at the link's 94 MB/s) | Fixed | Fixed | Fixed | Fixed | 2 (6.2 GB at the disk's 3714 MB/s); 66 (6.2 GB at the link's 94 MB/s) |
| 50% / 90% / all machines had finished, s | 611 / 616 / 620 | 101 / 101 / 102 | 91 / 91 / 92 | 51 / 51 / 55 | 81 / 84 / 87 | 142 / 163 / 221 |
| Request p50 / p99, ms | BatchWriteItem up to 250 / 3000 | get_item 36 / 141; put_item 38 / 142 | get_item 51 / 946; put_item 59 / 717 | get_item 46 / 893; put_item 50 / 823 | get_item 41 / 322; put_item 45 / 244 | Query up to 100 / 500 |
| CPU %, computing: nodes; generators | 37; 3.7 | 28; 5.7 | 24; 5.9 | 28; 8.0 | 27; 6.3 | 28; 5.9 |
| CPU %: other processes, such as a network tunnel; kernel threads | 21; 3.9 | 31; 4.7 | 25; 4.4 | 31; 5.0 | 32; 5.4 | 25; 5.3 |
| CPU %: stolen by the host | 8.7 | 11 | 9.6 | 11 | 11 | 8.2 |
| CPU %, idle: waiting for the disk; for other machines or requests | 3.5; 22 | 1.2; 18 | 0.9; 30 | 0.9; 16 | 1.0; 18 | 0.4; 27 |
| CPU % in network interrupts, which is part of the above | 6.9 | 8.6 | 7.3 | 8.8 | 8.9 | 8.0 |
| Time % in which a task waited for: a CPU; the disk | 48; 12 | 56; 5.8 | 46; 4.6 | 59; 5.1 | 57; 5.1 | 50; 1.8 |
| Time %: disk busy; log syncs | 26; 16 | 17; 24 | 13; 18 | 15; 22 | 16; 22 | 8.0; 1.3 |
| Time % with writes held for: log; checkpoint; compaction | 0.0; 0.7; 2.2 | 0.0; 0.0; 0.1 | 0.0; 0.0; 0.0 | 0.0; 0.0; 0.0 | 0.0; 0.0; 0.0 | 0.0; 0.0; 0.0 |
| MB/s of a server: disk writes; disk reads; sent to peers | 136; 83; 50 | 15; 16; 11 | 11; 13; 10 | 14; 12; 10 | 12; 13; 9.9 | 3.5; 41; 60 |

| Phase | Why the tenth that was last, or had the highest p99, was so | The very last |
| --- | --- | --- |
| `fill` | Waiting for others 20, a slower machine 15, no outlier 10, more work 5 | All stopped at the deadline |
| `hold` | A slower machine 24, more work 12, waiting for others 9, no outlier 5 | Three with 24-40% stolen, against a median of 10% |
| `zone-outage` | A slower machine 9, more work 9, waiting for others 8, no outlier 8 | One with 36% stolen, and one with 1.9 times the median's bytes |
| `viral` | A slower machine 15, more work 12, waiting for others 12, no outlier 11 | None stood out, since all waited for the viral key |
| `machine-loss` | Waiting for others 17, more work 15, a slower machine 11, no outlier 7 | One with 1.75 times the median's bytes |
| `verify` | A slower machine 25, more work 19, no outlier 6 | One with 44% stolen, 58 s after the 90% |

## The answer

Each column is a single run on other machines. The hosts took 11% of the CPU during `hold` in both.

| | Commit 2c6fa5a9 | Commit 55ccdd2c |
| --- | --- | --- |
| `hold`: GetItem p50 / p99, ms; failed or dropped | 35 / 145; 0.003% | 36 / 141; 22 of 52 million |
| A silent zone for 45 s of 90: failed or dropped | 0.74% | **0.23%** |
| The viral key: failed or dropped | 3.9% | **2.2%** |
| Five machines are destroyed: failed or dropped | 0.001% | **0.10%** |
| Their repair | Five groups fitted nowhere after 7 minutes | One group remained after **9 minutes** |
| The verification | Stalled | Every item, in 224 s |

- **Bug 790 did not recur.** The verification ran beside the repair.
- **Bug 791 is narrowed, not ended.** From 1.4 to 13% of the calls failed in each second from 11 to 25, and 0.1 to 0.5% until second 41. The hottest machine had 12,800 writes/s in second 13, and 7,000 to 8,000 until the key cooled, against a mean of 700.
  The leaves were under their limit at every sample, so the key was divided in time and moved too slowly. Of the migrations, 1,184 finished and 41 were aborted. Why one machine kept that load was not traced.
- **The fix of bug 792 works on real machines.** Five groups fitted on no volume five minutes after the loss, and none after nine. We returned the machines with one group left, so the end of the repair was not seen.
  `status` told the operator to add a node for as long as those groups were shrinking.
- **A lost machine failed about 750 calls a second for 53 s**, where entry 1170 had none. That is one group's share of the calls, and an intent lived for 52 s.
  Three groups were still under-replicated when the phase began, so one of them probably needed a member that was catching up ([bug 232](../bugs/7232-late-checkpoint-beside-a-down-node.md)). The records do not name the group.
  One machine's tunnel also lacked links at that time. The silent zone had the same pattern, with five such groups before it.
- **`status` showed 17 running nodes as down**, seven minutes after the zone had returned ([bug 895](../bugs/7895-status-trusts-a-half-open-connection.md)).
  It also counted one and two unavailable groups after `idle` and `hold`, in which 22 calls failed. That was not traced.
- **Disks.** The fullest again reached 24.5 of 25 GB during the fill.

# Three terabytes on 500 machines

## The question

Does the whole of Purlane work at once on 1,000 one-core machines: terabytes of items, 250,000 item writes/s, a viral key, a silent zone and a new table, with every item verified? Where does the time of each phase go?

No cluster has held more than 421 GB, and neither a viral key nor a new table has spread over 1,000 real machines. The run takes place once, after the rehearsal of [entry 1000](1000-where-the-time-goes.md).

## The plan

**1,000 machines were refused: at most 500 were available.** The run therefore has 500 machines with two cores, the fewest cores that carry the whole rate. A machine's disk is the same 25 GB, so they hold half of Purlane: 6.1 GB of items each, and 3.07 TB in all.

The run may hold them for 3,020 s, which is 840 core-hours. The fill ends at a deadline, so a slow fill costs data and not the verification.

| Until second | Step | If it is late |
| --- | --- | --- |
| 420 | The machines start, and get the program | The fill's deadline is shortened by as much. |
| 500 | The cluster forms, and the tables are spread | |
| 1,380 | The fill, with a deadline of 800 s, and its last checkpoints | A lost machine is replaced, and continues its share. |
| 1,900 | 60 s without load, the peak for 120 s, a silent zone and a viral key | `--time-limit` skips those that would end after second 2,220. |
| 2,600 | The verification, at three times the median machine's expected time | The last two phases are given up. |
| 2,800 | A new table and a warm one | |
| 2,860 | The results are collected, as they are after each earlier step | |

## The run

A plain release build of commit 436c0b15 ran once, on 500 virtual machines with two AMD EPYC cores and 8 GiB each. It took 562 core-hours, of which starting the machines took 90. No machine was lost, and no step needed help.

```sh
export COPPICE_DIRECT_IO=true COPPICE_MEMORY=4GB
FLAGS="... --machine-count 500 --players 40000 --write-rate 500 --small-leaf-size 64MB"
COPPICE_BENCH_WRITE_AHEAD=true scripts/load-test $FLAGS --fill-warm-rate 2500 --fill-concurrency 96 --time-limit 1750 \
    --phases fill:800,idle:60,hold:120,zone-outage:100,viral:50,verify
scripts/load-test $FLAGS --run-number 2 --phases new-table:35,warm-table:20
scripts/load-test-report collected --link-rate 94
```

**The cluster held 250,019 item writes/s and 520,833 requests/s for two minutes on 3.07 TB, and all 1,500,530,746 items and 20,400,001 accounts were verified.** The fill wrote 99.8% of its slots before its deadline.
A node's replicas were over four times its `--memory`. The two new tables were written after the verification, and are not verified.

## Where the time goes

[Entry 1000](1000-where-the-time-goes.md) says how the limits and shares are counted. The link's rate was measured there, on one-core machines of the same kind. Shares are of both cores, and the tunnel is one thread, so it cannot exceed 50%.

|  | fill | hold | zone-outage | viral | verify | new-table | warm-table |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Duration, s | 830 | 120 | 100 | 50 | 258 | 35 | 20 |
| Limit, s | 7 (18.4 GB at the disk's 2775 MB/s); 196 (18.4 GB at the link's 94 MB/s) | Fixed | Fixed | Fixed | 2 (6.1 GB at the disk's 3644 MB/s); 65 (6.1 GB at the link's 94 MB/s) | Fixed | Fixed |
| 50% / 90% / all machines had finished, s | 817 / 825 / 828 | 121 / 121 / 122 | 101 / 101 / 104 | 51 / 51 / 53 | 220 / 222 / 243 | 35 / 35 / 35 | 20 / 20 / 20 |
| Request p50 / p99, ms | BatchWriteItem up to 250 / 3000 | get_item 48 / 285; put_item 50 / 266 | get_item 69 / 1466; put_item 76 / 1163 | get_item 52 / 750; put_item 56 / 676 | Query up to 100 / 1000 | batch_write 74 / 3932 | batch_write 65 / 253 |
| Failed or dropped | | 0.001% | **0.48%** | **0.102%** | | **15%** | None |
| CPU %, computing: nodes; generators | 32; 3.4 | 28; 6.2 | 24; 6.3 | 27; 7.0 | 24; 5.1 | 17; 1.0 | 19; 0.9 |
| CPU %: other processes, such as a network tunnel; kernel threads | 17; 2.5 | 29; 2.4 | 24; 2.7 | 30; 3.3 | 21; 3.2 | 20; 2.9 | 22; 3.2 |
| CPU %: stolen by the host | 11 | 16 | 14 | 15 | 12 | 14 | 15 |
| CPU %, idle: waiting for the disk; for other machines or requests | 3.2; 31 | 1.1; 18 | 1.0; 27 | 1.0; 17 | 0.6; 33 | 2.5; 42 | 2.8; 37 |
| CPU % in network interrupts, which is part of the above | 5.3 | 7.8 | 6.8 | 8.2 | 6.2 | 5.8 | 6.5 |
| Time % in which a task waited for: a CPU; the disk | 40; 11 | 57; 6.6 | 48; 5.6 | 58; 6.0 | 44; 2.5 | 33; 9.8 | 37; 12 |
| Time %: disk busy; log syncs | 23; 14 | 20; 28 | 17; 21 | 18; 25 | 8.8; 2.0 | 18; 27 | 21; 33 |
| Time % with writes held for: log; checkpoint; compaction | 0.0; 0.7; 2.3 | 0.0; 0.0; 0.1 | 0.0; 0.0; 0.0 | 0.0; 0.0; 0.0 | 0.0; 0.0; 0.0 | 0.0; 0.0; 0.0 | 0.0; 0.0; 0.0 |
| MB/s of a server: disk writes; disk reads; sent to peers | 101; 63; 39 | 12; 12; 11 | 10; 11; 9.9 | 13; 10.0; 9.8 | 4.7; 31; 46 | 16; 6.2; 7.3 | 13; 4.8; 5.8 |
| Refusals in the whole phase | group_credit_wait_ms 325136612; storage_backlog 141370883; gateway_credit_wait_ms 1874036 | gateway_credit_wait_ms 625; group_credit_wait_ms 137 | time_without_leader_ms 216279; group_credit_wait_ms 94020; gateway_credit_wait_ms 15387 | group_credit_wait_ms 239408; gateway_credit_wait_ms 5557; migration_wait_ms 106 | group_credit_wait_ms 49610; time_without_leader_ms 15942; gateway_credit_wait_ms 824 | group_credit_wait_ms 717323; storage_backlog 4194; gateway_credit_wait_ms 2200 | 0 |

| Phase | Why the tenth that was last, or had the highest p99, was so | The very last |
| --- | --- | --- |
| `fill` | A slower machine 18, waiting for others 18, more work 8, no outlier 6 | All stopped at the deadline; see below |
| `hold` | A slower machine 31, no outlier 10, more work 6, waiting for others 3 | Four with 43-50% stolen, against a median of 12%. Two of them had all 706 drops. |
| `zone-outage` | A slower machine 18, waiting for others 6, no outlier 5, more work 5 | Five that were 1-5% idle, with 1.5 times their usual clients |
| `viral` | A slower machine 22, waiting for others 12, no outlier 8, more work 8 | Three that were 1-3% idle, with 19-38% stolen |
| `verify` | A slower machine 35, more work 9, waiting for others 4, no outlier 2 | Two with 46% and 47% stolen, 20 s after the 90% |

**The finishing times hide the tails of the fill and the verification.** Every generator uses every group, so all wait for the slowest group and finish together. The work that was done shows those tails.

| | Fill | Verification |
| --- | --- | --- |
| 50%; 90%; 99% of the bytes were stored after, s | 225; 455; 635 | Not sampled; the traffic fell after 135 s |
| Until then, CPU %: nodes; generators; tunnel; stolen; idle | 41; 4.5; 23; 12; 16, in the first 480 s | 31; 7; 26; 13; 19, from second 30 to 120 |
| Until then, MB/s that a node sent | 59, for 12 of items | 69 |
| Idle in the tail | 53-68% | 53-66% |
| What the tail waited for | Groups with a slow or full member ([entry 1010](1010-a-fill-with-a-deadline.md)) | Three machines whose groups kept changing their leader ([bug 510](../bugs/7510-leadership-returns-to-a-saturated-node.md)) |

The fill thus took 2.6 times its limit for the first 90% of the bytes, and 4.2 times in all. The verification took 3.7 times its limit. Above 200 processes most frames pass a relay, so the fill sent each item five times, not three, and the verification about twice, not once.

## The misses

- **Size.** This is half of Purlane, on half of the machines. Each held its share of 6 TB on 1,000.
- **Disks.** The mean disk ended at 16.4 GB for 18.4 GB of replicas, and the fullest at 19.6. During the fill four disks of 25 GB became full ([bug 520](../bugs/7520-empty-groups-return-to-a-full-node.md)).
  The planner also added 208 groups once the mean had 4 GiB, so migrations ran beside every later phase.
- **The silent zone**, from about second 19 to 65, failed 0.12% of the phase's requests and dropped 0.36%. The p99 of a second peaked at 3.4 s and was back under 1.3 s after 8 s.
  One group of 709 had no quorum for 45 s, which explains nine tenths of the failed calls, and probably the intents that lived for 50 s. One of its two other members still awaited a snapshot, because its leader had dropped 2.9 GB of log for lack of space during the fill.
  A tenth of the generators had 69% of all failures and drops. After the zone's return, about 0.4% still failed or were dropped, for a cause that was not traced.
- **The viral key** rose from second 5 to 15, and took 170,000 writes/s. Up to 0.4% of a second's requests failed until second 19, which is 15 s after the start of the rise, against a target of 10. Later, only seconds 25 and 49 exceeded 0.1%.
  A third of the phase's failures preceded the rise, while the generators opened their connections.
- **The new table** was on 290 machines after 3 s, and served the whole rate from second 6. But 8% and 23% of the batches failed in seconds 12 and 13, for a cause that was not traced, so it counts as served from second 14, against 10.
  With `WarmThroughput`, no write failed.

## What stands in the way

At the peak, a node computes for 28% of its machine, while the tunnel takes 29% and the host 16%, and a request costs 4.0 frames and 5.2 packets. A faster node would therefore change little on these machines.
The bulk phases lose two fifths of their time to a few groups. Taking data or leadership from a saturated machine sooner is the next step; neither was built.

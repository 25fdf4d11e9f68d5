# Three terabytes after the speed changes

## The question

Where does the time of the main job go at the largest size, now that links have their own write intervals and saturated machines hand off their groups? Does format 10 hold at that size, also when machines are destroyed?

[Entry 1002](1002-terabytes-on-a-thousand-machines.md) is the run before those changes, so this one has the same machines, data and rate. It adds the loss of 1% of the machines.
Six terabytes on 1,000 machines would take about 920 core-hours, and 550 were available.

## The run

A plain release build of commit 2c6fa5a9 ran once on 500 virtual machines with two AMD EPYC cores and 8 GiB each, which took 548 core-hours. That commit still shed the clients of saturated nodes, and 18 nodes did so at some time ([bug 540](../bugs/7540-clients-collect-on-a-saturated-node.md)).

```sh
export COPPICE_DIRECT_IO=true COPPICE_MEMORY=4GB
scripts/load-test ... --machine-count 500 --players 40000 --write-rate 500 --small-leaf-size 64MB --fill-warm-rate 2500 --fill-concurrency 96 \
    --phases fill:600,idle:30,hold:100,zone-outage:90,viral:50,machine-loss:80,verify
scripts/load-test-report collected --link-rate 94
```

**The cluster held 250,000 item writes/s on 3 TB with half the read p99 of entry 1002. But the viral key cost 38 times as many requests, and the verification stalled, so this run is not verified.**
The generators found no wrong answer during the phases. The report has 494 machines: five were destroyed, and the results of one were too large to collect.

## Where the time goes

[Entry 1000](1000-where-the-time-goes.md) says how the limits and shares are counted. The link's rate is the one that was measured there.

|  | fill | hold | zone-outage | viral | machine-loss |
| --- | --- | --- | --- | --- | --- |
| Duration, s | 622 | 100 | 90 | 50 | 80 |
| Limit, s | 5 (18.4 GB at the disk's 3422 MB/s); 196 (18.4 GB at the link's 94 MB/s) | Fixed | Fixed | Fixed | Fixed |
| 50% / 90% / all machines had finished, s | 612 / 617 / 619 | 101 / 101 / 101 | 91 / 91 / 92 | 51 / 53 / 54 | 81 / 81 / 82 |
| Request p50 / p99, ms | BatchWriteItem up to 250 / 3000 | get_item 35 / 145; put_item 37 / 150 | get_item 51 / 1171; put_item 58 / 782 | get_item 46 / 1020; put_item 50 / 1016 | get_item 38 / 218; put_item 42 / 209 |
| Failed or dropped | | 0.003% | **0.74%** | **3.9%** | 0.001% |
| CPU %, computing: nodes; generators | 33; 3.5 | 28; 5.4 | 23; 5.8 | 26; 7.8 | 25; 5.5 |
| CPU %: other processes, such as a network tunnel; kernel threads | 21; 4.6 | 31; 5.0 | 25; 4.4 | 30; 5.5 | 32; 5.6 |
| CPU %: stolen by the host | 8.4 | 11 | 10 | 11 | 12 |
| CPU %, idle: waiting for the disk; for other machines or requests | 2.9; 27 | 1.2; 19 | 0.9; 30 | 0.9; 18 | 1.1; 19 |
| CPU % in network interrupts, which is part of the above | 7.1 | 9.1 | 7.7 | 9.4 | 9.4 |
| Time % in which a task waited for: a CPU; the disk | 47; 11 | 57; 6.5 | 47; 5.1 | 58; 5.4 | 57; 5.6 |
| Time %: disk busy; log syncs | 24; 15 | 18; 26 | 15; 20 | 16; 24 | 17; 25 |
| Time % with writes held for: log; checkpoint; compaction | 0.0; 0.6; 2.3 | 0.0; 0.0; 0.2 | 0.0; 0.0; 0.0 | 0.0; 0.0; 0.0 | 0.0; 0.0; 0.0 |
| MB/s of a server: disk writes; disk reads; sent to peers | 138; 84; 51 | 16; 16; 12 | 11; 13; 10 | 13; 11; 9.8 | 11; 11; 9.7 |
| Refusals in the whole phase | group_credit_wait_ms 222241553; storage_backlog 55670767; replication_backlog 11150159 | 0 | group_credit_wait_ms 544161; time_without_leader_ms 161058; gateway_credit_wait_ms 32193 | group_credit_wait_ms 5612357; migration_wait_ms 5480; gateway_credit_wait_ms 1393 | group_credit_wait_ms 37 |

| Phase | Why the tenth that was last, or had the highest p99, was so | The very last |
| --- | --- | --- |
| `fill` | Waiting for others 23, a slower machine 15, no outlier 7, more work 5 | All stopped at the deadline |
| `hold` | A slower machine 24, waiting for others 11, more work 10, no outlier 5 | Three with 30-51% stolen, against a median of 10% |
| `zone-outage` | A slower machine 15, waiting for others 8, more work 6, no outlier 5 | Three with 34-66% stolen, which led no group |
| `viral` | A slower machine 21, waiting for others 11, more work 10, no outlier 8 | One with 56% stolen, and two with 1.8 and 2.6 times the median's bytes |
| `machine-loss` | A slower machine 27, waiting for others 10, no outlier 7, more work 6 | One with 1.9 times the median's bytes, and one with 48% stolen |

## Against entry 1002

Each is a single run on other machines. The hosts took 11% of the CPU during `hold`, against 16%, so the gains are not proven to be the code's.

| | Commit 436c0b15 | Commit 2c6fa5a9 |
| --- | --- | --- |
| The fill | 99.8% in 830 s | 99.9% in 622 s |
| `hold`: GetItem p50 / p99, ms; failed or dropped | 48 / 285; 0.001% | 35 / 145; 0.003% |
| `hold`: frames; packets for a request | 4.0; 5.2 | 4.6; 6.0 |
| A silent zone for 45 s: failed or dropped | 0.48% of 100 s | **0.74%** of 90 s |
| The viral key: failed or dropped | 0.10% | **3.9%** |
| Five machines are destroyed | Not run | No call failed, and p99 was back after 3 s |
| The verification | Every item, in 258 s | **Stalled** |

## The misses

- **The verification stalled ([bug 790](../bugs/7790-leader-executes-abandoned-reads.md)).** Its 15,840 concurrent Queries collected on two groups that one slow machine led, and its replies came after the gateways had given up.
  A restart of that node moved the groups to two others, whose Queries still timed out. We ended the run after seven minutes of that phase, to keep the machine time for [entry 1171](1171-the-final-speed-measurements.md).
- **The viral key ([bug 791](../bugs/7791-parts-of-a-viral-key-stay-on-three-machines.md))** kept a machine at 10,000 to 16,000 writes/s until its load fell, from second 35. Over 1% of the requests failed in every second from 10 to 47.
- **The silent zone** again left a group without a quorum, and an intent lived for 49 s. Nine groups were still under-replicated from the fill when it began. The pause after the fill was half as long as in entry 1002.
- **The repair had not ended** seven minutes after the loss. `status` said that five groups fitted on no node of their zone, whose disks were two thirds full ([bug 792](../bugs/7792-repair-waits-although-the-zone-has-space.md)).
- **Disks.** Six became full during the run, and the fullest reached 24.6 GB.
- **An index and a stream** were not run at this size. On 24 machines they do not hold the rate ([entry 1180](1180-what-a-stream-of-both-images-costs.md)).

## What stands in the way

A node computes for 28% of its machine, while the tunnel takes 31% and the host 11%. Each frame was a write of its own, so the longer write intervals of [entry 1151](1151-write-intervals-for-each-link.md) saved no packet here.

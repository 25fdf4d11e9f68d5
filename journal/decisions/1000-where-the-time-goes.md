# Where the time goes on 24 machines

## The questions

One machine cannot answer these, because its nodes share one disk, one page cache and a loopback network.

| Question | Machines |
| --- | --- |
| In each phase of the main job, with 3 GB of items on each machine, how far is the duration from the hardware's limit, what do the machines do meanwhile, and why are the last ones last? | 24 with one core, the fewest on which most of a node's groups have different peers |
| Do the command and the fault plan for 1,000 machines work unattended, with a fill that ends at a deadline? | The same |

## The first run

A plain release build of commit 7cf37bb3 held 74 GB, and every one of its 36,082,039 items was verified. Each machine has one virtual AMD EPYC core, 4 GiB and a network tunnel that runs on that core.

```sh
COPPICE_BENCH_WRITE_AHEAD=true scripts/load-test ... --machine-count 24 --players 20000 --small-leaf-size 64MB --fill-warm-rate 2500 --fill-concurrency 24 \
    --phases fill,hold,viral,zone-outage:100,verify
scripts/load-test-report collected --link-rate 94
```

**How the limit is counted.** A fill sends and writes three copies of each item, and a verification reads and sends one. While every machine sent one TCP stream to the next, the median one carried 94 MB/s each way (48 to 176),
which leaves its core little else. The disk's rate is that of 64 MiB of direct I/O, which the host caches, so the link is the limit. The other phases offer 250 item writes/s for each machine for a fixed time.
Their limit is one of latency: the same messages with no database behind them had 12 / 65 ms ([entry 476](476-a-thousand-machines.md)).
The shares of CPU and time are the servers' means until 90% had finished, from `/proc/stat`, `/proc/pressure`, `/proc/diskstats`, each process's CPU time and the nodes' metrics.

|  | fill | hold | viral | zone-outage | verify |
| --- | --- | --- | --- | --- | --- |
| Duration, s | 481 | 120 | 50 | 100 | 193 |
| Limit, s | 3 (9.2 GB at the disk's 2747 MB/s); 98 (9.2 GB at the link's 94 MB/s) | Fixed | Fixed | Fixed | 1 (3.5 GB at the disk's 3699 MB/s); 37 (3.5 GB at the link's 94 MB/s) |
| 50% / 90% / all machines had finished, s | 423 / 461 / 480 | 120 / 121 / 121 | 50 / 51 / 51 | 100 / 101 / 101 | 130 / 144 / 192 |
| Request p50 / p99, ms | BatchWriteItem up to 100 / 3000 | get_item 30 / 590; put_item 31 / 428 | get_item 31 / 999; put_item 32 / 868 | get_item 49 / 1540; put_item 51 / 1303 | Query up to 50 / 500 |
| CPU %, computing: nodes; generators | 43; 4.7 | 31; 6.8 | 31; 8.5 | 26; 6.8 | 33; 7.7 |
| CPU %: other processes, such as a network tunnel; kernel threads | 19; 5.4 | 25; 4.8 | 25; 4.8 | 19; 3.6 | 19; 3.8 |
| CPU %: stolen by the host | 14 | 19 | 18 | 19 | 14 |
| CPU %, idle: waiting for the disk; for other machines or requests | 1.1; 12 | 1.0; 12 | 0.9; 12 | 1.1; 25 | 1.1; 21 |
| CPU % in network interrupts, which is part of the above | 4.6 | 6.6 | 6.5 | 4.8 | 5.0 |
| Time % in which a task waited for: a CPU; the disk | 76; 8.5 | 75; 9.6 | 73; 8.9 | 62; 8.0 | 65; 5.8 |
| Time %: disk busy; log syncs | 15; 15 | 13; 20 | 12; 20 | 11; 16 | 9.4; 3.4 |
| Time % with writes held for: log; checkpoint; compaction | 0.0; 1.8; 0.6 | 0.0; 0.3; 0.0 | 0.0; 0.0; 0.0 | 0.0; 0.0; 0.0 | 0.0; 0.0; 0.0 |
| MB/s of a server: disk writes; disk reads; sent to peers | 91; 28; 25 | 22; 18; 4.3 | 19; 13; 4.7 | 16; 14; 3.4 | 12; 27; 22 |
| Refusals in the whole phase | group_credit_wait_ms 990142; storage_backlog 509514; gateway_credit_wait_ms 1076 | gateway_credit_wait_ms 436; group_credit_wait_ms 87 | group_credit_wait_ms 29 | group_credit_wait_ms 2282; gateway_credit_wait_ms 782 | group_credit_wait_ms 1058 |

Of the requests, 0.007% were dropped in `hold`, 0.06% in `viral`, and 0.26% in the phase in which a zone was silent for 50 s. No call failed.

| Phase | The last machines | Why; the median machine lost 13-18% of its core to the host |
| --- | --- | --- |
| `fill` | 480, 468 and 461 s | Slower machines: 25%, 29% and 24% were stolen, and they were 2-3% idle. |
| `hold` | A p99 of 2.2, 1.7 and 1.1 s | Two slower machines, with 48% and 30% stolen, and one that logged and sent 1.6 times the median's bytes. |
| `viral` | A p99 of 2.4, 2.4 and 1.7 s | Two with 1.3 and 1.6 times the bytes, and a slower one with 45% stolen. |
| `zone-outage` | A p99 of 2.7 and 2.5 s | They had 22% and 24% stolen, and 1.5 times the clients, as all outside the silent zone did. |
| `verify` | 192, 174 and 144 s | Slower machines, with 22%, 40% and 31% stolen. |

**The machines are busy, and the tail is short.** The fill and the verification take five times their limit, and their tails are 4% and 25% of that. So each machine needs less to do.
In the fill, a node writes 91 MB/s to its disk for 19 MB/s of replicas, and most of its CPU time is the kernel's. The merges and migrations that the fill leaves behind still wrote 22 MB/s during `hold`.

The verification's column lacks three machines. Their script ended when `coppice bench merge` refused the variable that was meant for the generators, so the shares were merged afterwards. The script now removes those variables.
Idle machines repeated the four slowest shares of the verification, and none of them won: a repetition only bounds the tail at about twice the median.

## The second run

The same machines then ran commit a7ce0754 with `COPPICE_DIRECT_IO=true`, `COPPICE_MEMORY=2GB` and `--fill-concurrency 48`. These changed together, and the machines' memory had been used before, so no single gain is known. It was verified.

| | First run | Second run |
| --- | --- | --- |
| Fill, MB/s for each machine; 50% / 90% / all had finished, s | 6.4; 423 / 461 / 480 | 9.1; 284 / 315 / 338 |
| Disk writes until 90% had finished, over its 9.2 GB of replicas | 4.6 | 3.8 |
| Fullest disk at any time, GB | 16.0 | 12.7 |
| `hold`: failed or dropped; GetItem p50 / p99, ms | 0.007%; 30 / 590 | None; 20 / 330 |
| Verification: 50% / 90% / all had finished, s | 130 / 144 / 192 | 109 / 131 / 136, on the 15 machines whose results were collected |

The run on 1,000 machines therefore uses direct I/O.

# Measurements up to commit 9f9835b

This was `docs/reference/performance.md` at that commit. It had grown to 6,400 words over eleven commits, so it moved here whole.

**Its ratio for reads, 2.9-3.2x PostgreSQL, is wrong.** PostgreSQL ran with 96 clients, past its peak. With 32-48 clients it makes 133,000-155,000 reads/s, and the
ratio side by side is 1.4-1.7x. Every ratio now sweeps each peer's concurrency.

Unless a section names another commit, the build is that of `make optimized` at commit cccc7bf, with a profile that was recorded at 8b7b215. Pass it to the scripts as
`--binary target/optimized/coppice`. A plain release build takes about a tenth more CPU.

## One machine

Three nodes with `--threads 2` and `--memory 4GB` have two cores each, share one disk, verify signatures, and sync before they
acknowledge. The load runs on ten other cores over loopback. The machine is a 32-core AMD EPYC VM with 125 GiB that ran nothing
else; a synced 4 KB overwrite takes 0.13 ms (p99 0.25 ms). `baseline` is commit 3320b36, the first that did the whole job, run
alternately. A cell lists all three runs in order.

### Purlane

```sh
python3 scripts/measure/purlane.py --write-rates 30000 --duration 60 --warmup 15 --summary-file long.json
python3 scripts/measure/purlane.py --write-rates 5000,15000,25000,35000,40000 --duration 5 --warmup 5 --summary-file steps.json
python3 scripts/measure/purlane.py --write-rates 10000,30000 --duration 8 --warmup 5 --binary BASELINE
python3 scripts/measure/plot_latency.py CoppiceDB=long.json CoppiceDB=steps.json > latency.svg
```

The 10,000 players are about 1.4 GB on each node, 0.35 times its memory. The hottest player gets about 445 writes/s.

**The target of 30,000 item writes/s, 5,000 for each core, was in limit in two runs of three.** Each run served that rate (62,500 requests/s) for 60 s with no failed request, and verified.

| 30,000 item writes/s for 60 s | p50, ms | p99, ms | Limit |
| --- | --- | --- | --- |
| GetItem | 1.3, 1.0, 1.1 | 6.1, 3.9, 4.3 | 10 |
| The slowest of PutItem, UpdateItem and DeleteItem | 2.6, 1.9, 2.0 | **13.2**, 5.5, 6.0 | 10 |
| The slower kind of transaction | 2.9, 2.0, 2.3 | 14.1, 5.8, 6.4 | 25 |
| Query | 1.9, 1.5, 1.6 | 10.9, 4.9, 5.3 | 50 |

The nodes used 5.2-5.3 of their six cores: 2.6 for the core threads, 1.6 for the API threads, 0.75 for
the log, and 0.3 for checkpoints and compaction. The p99 over all requests was 6.1, 4.4 and 4.9 ms in the median second, and 20, 7 and
8 ms in the worst. The peak RSS was 1.7-2.0 GiB. The cause of the first run's miss was not established.
`journal/decisions/060-roofline.md` has the cost of each stage beside its roofline.

The steps below are too short to count as in limit. All of them verified.

| Build | Offered item writes/s | Seconds | p99 of item writes, ms | Failed or dropped requests | Cores used |
| --- | --- | --- | --- | --- | --- |
| CoppiceDB | 5,000 | 5 | 2.0, 1.9, 1.8 | 0 | 2.6 |
| CoppiceDB | 15,000 | 5 | 2.7, 3.2, 2.7 | 0 | 4.3-4.4 |
| CoppiceDB | 25,000 | 5 | 3.7, 5.1, 4.6 | 0 | 5.0 |
| CoppiceDB | 35,000 | 5 | 6.5, **11.6**, 8.1 | 0 | 5.3-5.5 |
| CoppiceDB | 40,000 | 5 | 7.6, 8.9, 7.9 | 0 | 5.4-5.6 |
| `baseline` | 10,000 | 8 | **130, 217, 221** | 0 | 3.6 |
| `baseline` | 30,000; it served 14,600, 18,200, 22,600 | 8 | **1,172, 1,139, 1,114** | **216,990, 147,879, 77,657** | 3.9-5.6 |

![p99 latency against load](../images/latency.svg)

Each dot is a run, and the lines join the medians. The dots at 62,500 requests/s are the runs of 60 s, with the slowest kind of write and of transaction; the others are the steps of 5 s.

### Single operations, and other databases

These are **short closed loops**, so they understate compaction and stalls: 10-20 s for CoppiceDB, 8-10 s for PostgreSQL, and 2-4 s for the others and for one client. A
driver outside this repository uses 200,000 items of 2 KB, a tenth of a node's memory, with Zipf(0.9) keys. PostgreSQL 18.6 uses row
locks and waits for one of its two synchronous standbys. It and etcd 3.4.16 are conda-forge's builds, with all three replicas on the
same six cores, and ran alternately with CoppiceDB. No request failed.

A rate is in thousands/s, and is followed by the servers' CPU for each operation. CoppiceDB's and PostgreSQL's are each run's best
point with a p99 within 10 ms, or 25 ms for transactions, and a ratio divides those two. `baseline` and etcd ran at one concurrency,
so their rates are not their best; those in bold exceeded the p99 limit.

| Operation | CoppiceDB | `baseline` | PostgreSQL | etcd | Ratio to PostgreSQL | Target |
| --- | --- | --- | --- | --- | --- | --- |
| Conditional put | 65.6, 71.3, 71.1<br>80, 73, 73 us | **41.1, 36.0**, 51.4<br>102, 107, 83 us | 15.8, 15.0, 13.4<br>258, 270, 303 us | **5.6, 4.2, 5.2**<br>802, 1,148, 837 us | 4.1, 4.8, 5.3<br>CPU 0.31, 0.27, 0.24 | 3x at 0.4x the CPU: met |
| 4-item transaction | 22.8, 23.1, 22.7<br>222, 224, 231 us | 8.0, 8.4, 9.3<br>458, 441, 391 us | 6.7, 6.2, 5.8<br>554, 568, 640 us | 2.3, 2.0, 2.0<br>1,727, 2,069, 1,889 us | 3.4, 3.7, 3.9<br>CPU 0.40, 0.39, 0.36 | 3x at half the CPU: met |
| Consistent read | 263, 249, 218<br>23, 24, 27 us | 166, 164, 201<br>31, 31, 26 us | 83.0, 79.1, 75.6<br>58, 62, 66 us | **41.0, 22.7, 43.2**<br>129, 238, 121 us | 3.2, 3.2, 2.9 | 2.2x: met |
| Transaction on one hot item | 44.7, 47.7, 42.2<br>108, 105, 118 us | 18.8, **18.8, 18.7**<br>192, 189, 185 us | 1.19, 1.03, 1.16<br>1,019, 1,178, 1,060 us | 0.44, 0.43, 0.37<br>5,252, 4,838, 6,084 us | 38, 46, 36 | 17x: met |
| One client's median put, ms | 0.52, 0.53, 0.51 | 0.84, 0.74, 0.70 | 1.00, 1.00, 1.13 | Not measured | 0.52, 0.53, 0.45 | At most 1: met |
| One client's median transaction, ms | 0.65, 0.76, 0.66 | 1.36, 1.16, 1.16 | 1.05, 1.34, 1.41 | Not measured | 0.62, 0.57, 0.47 | At most 1: met |

With one client, the nodes poll, and so use 1.3-2.5 ms of CPU for each operation. The concurrencies and the other points, with bold rates again over the p99 limit:

- **Put:** CoppiceDB 256 clients, `baseline` 192, PostgreSQL 48, etcd 24. CoppiceDB made 57.5, 63.0, 59.3 with 192, and PostgreSQL 14.3, 13.1, 11.7 with 32.
- **Transaction:** CoppiceDB 176 in the first run and 224 in the others, `baseline` 48, PostgreSQL 16, etcd 8. CoppiceDB made 19.6, 17.8, 16.0 with 128. PostgreSQL made **7.2, 6.9, 7.0** with 32 and
  **7.8, 6.5, 6.9** with 48, so its best point in limit may lie above 16 clients. Against its highest rates the ratio is 2.9, 3.3, 3.2.
- **Read:** CoppiceDB 512, `baseline` 256, PostgreSQL 96, etcd 128.
- **Hot item:** CoppiceDB 256, `baseline` 192, PostgreSQL 2, etcd 1.

`scripts/compare-postgresql` runs the mixes of `purlane` and `hot-item` on both databases with `pgbench` and `coppice bench`. No figure
above comes from it. One run at commit 8af3fa2 on a busy VM, with `PLAYER_COUNT=10000 DURATION_SECONDS=10`, gave these item writes/s:

| With 32 and 256 clients | PostgreSQL | CoppiceDB |
| --- | --- | --- |
| `purlane` | 6,400, 6,900 | 10,900, 22,300 |
| `hot-item` | 870, 970 | 22,300, 67,800 |

## Splits, routes and hot items

Each command starts its own cluster on loopback, signs its requests, checks every answer and prints one line of JSON for each
run. `migration.py`, `hot_range.py` and `hot_item.py` also measure a running cluster, given `--endpoints URL,...`.
Run the scripts under `taskset` on a core outside `--server-cores` and `--client-cores`, or their polling delays the requests.

```sh
python3 scripts/measure/migration.py
python3 scripts/measure/hot_range.py --traffic step --duration 14                 # or reads
python3 scripts/measure/hot_range.py --traffic viral --rate 5000 --duration 60    # or ascending, or the control: steady
python3 scripts/measure/viral_ranges.py --runs 1
python3 scripts/measure/stale_routes.py
python3 scripts/measure/dead_coordinator.py
python3 scripts/measure/hot_item.py --duration 10                                 # needs the package faketime
```

The nodes had six cores and the disk of a 32-core AMD EPYC VM, or tmpfs where a row says so. Two other measurements ran on its other cores. All data fits in memory, and every run
verified. A cell lists every run.

| Measure | Target | Result |
| --- | --- | --- |
| Refused writes while a 65 MB leaf splits and its children migrate back and forth for 21-23 s at 500 writes/s; five nodes | 0 | 0, 0, 0 |
| The slowest of those writes | 50 ms | 19, 22, 16 ms |
| From 10,000 requests/s on one leaf until none is over its limit, five nodes | 3 s | 1.0, 0.7, 0.8 s; by reads alone, on tmpfs, 0.9, 0.7, 0.7 s |
| From then until no node leads over 1.5 times the mean load | 10 s | 2.6, 2.4, 2.7 s; by reads alone 4.6, 2.2, 2.3 s |
| Longest time over a limit while a hash key goes viral at 5,000 requests/s, 13% of the peak | 3 s | 0.5, 0.5, 0.4 s |
| Longest time that a node then leads over 1.5 times the mean | 10 s | 0.2, 0.7, 0.2 s |
| p99 of the other players' slowest kind of item operation in those runs; in the control; with ascending sort keys | 10 ms | 6.9, 7.8, 8.3 ms; 7.4 ms; 7.7 ms |
| Of 10,000 first reads through a cache that is ten levels of splits and migrations stale, on tmpfs: one redirect, and more | More for at most 0.1% | 14, 22, 16; more for none. Second reads had none. |
| In-doubt time after a coordinator is killed with intents in up to 12-16 groups, on tmpfs | 3 s | 1.2, 1.2, 1.2 s |
| Commits/s on one item: 256 clients, three nodes on tmpfs, 2 ms round trip, clocks up to 500 ms apart | 5,000 | 19.0, 22.6, 20.7, 20.4, 22.8, 22.5, 21.0 thousand, with no error; mean 21.3 |
| The same without skew, just before | Within 10% | 20.0, 22.9, **26.5**, 17.0, 21.2, **31.1, 28.5** thousand; mean **23.9** |
| Commits/s of updates that do not commute, with 4, 64 and 512 clients, on tmpfs | No collapse | 206, 212, 196, with no error. The p99 is at most 1.4 times the median. |

**On one machine, the hot item misses its target: with skew the mean is 11% lower, and three pairs of seven miss the 10%.** Pairs range from 28% slower to 20% faster, and the cause is not known.
The round trip comes from a delaying TCP proxy in front of each peer port, and the skew from libfaketime.

Sixty hash keys went viral in 7 minutes, on three nodes with three cores, `--memory 512MB` and tmpfs, with no error. The items stay, so the
leaves grow with the data:

| Viral hash keys so far | 10 | 20 | 40 | 60 | 60, then 7 idle minutes |
| --- | --- | --- | --- | --- | --- |
| Table, MB | 135 | 212 | 367 | 521 | 521 |
| Leaves | 185 | 228 | 274 | 292 | 51 |
| Cached routes | 112 | 161 | 200 | 196 | 52 |
| Peak RSS, MiB | 307 | 320 | 330 | 388 | 388 |

Limits:

- Ascending keys have one writable end, so one node leads half of the writes for as long as they last, 33 s in that run.
- A step to 10,000 requests/s on one leaf slows all its players until it has spread: their p99 over 14 s was **11.8, 12.5 and 11.7 ms**.
- A lone leaf below its limit stays whole. Below about 2,000 requests/s on five nodes, its node can lead over 1.5 times the mean.

### Between machines

The same scripts ran with `--endpoints` against three virtual machines with two AMD EPYC cores and 8 GiB each, from a fourth with four cores.
Their network is a tunnel that runs on the same cores, with a round trip of 2.3-3.4 ms. Their memory was touched once beforehand. Every run verified.

| Measure | Target | Result |
| --- | --- | --- |
| Refused writes while a 65 MB leaf splits and its children migrate for 21-22 s at 500 writes/s | 0 | 0 in five runs |
| The slowest write in the seconds of the split and the migrations | 50 ms | 23, 25, 40, 31, 32 ms |
| The slowest write after the last migration | 50 ms | 15, 16, 22, 14, **116** ms |
| Commits/s on one item: 256 clients, wall clocks 500 ms apart | 5,000 | 13,701, 14,757, 14,880, with no error |
| The same without skew, run alternately | Within 10% | 14,835, 13,637, 14,140 |

A bare TCP echo between the machines took 81 ms in the second of the 116 ms, and 69 ms in that of the 40 ms. **On machines whose memory was not touched beforehand, such stalls are
frequent:** an earlier commit's slowest write exceeded 50 ms in over half of 13 runs, by up to 108 ms (`journal/decisions/311-the-slowest-write-between-machines.md`).

A migration copies about 10 MB/s here, below `--migration-rate`, because each chunk takes two round trips.

Viral keys were last measured between machines at commit 8cf5e09, at 2,500 requests/s. No leaf was over its limit for more than 0.5 s, and the load
spread in 3.6-4.2 s. The other players' p99 was 15, **22** and **35** ms against a limit of 16, and **24, 18** and **30** ms without a viral key.

## Failover

```sh
python3 scripts/measure/failover.py --client-threads 6 --repeat-count 3
python3 scripts/measure/failover.py --server-cores 0-2 --client-cores 3-5 --client-threads 3 --faults crash --repeat-count 3 --parent-directory /dev/shm
```

Three nodes have two cores each and the disk of the previous section's VM, or share three cores and use tmpfs. The load is `purlane` at 70% of the closed-loop peak just before
each fault. A node is away for 8 s. Every run verified, and a cell lists all three.

| Measure | Target | `SIGKILL` and restart | `SIGSTOP` and `SIGCONT` | `SIGKILL`, three cores |
| --- | --- | --- | --- | --- |
| Thousands of requests/s | | 67, 70, 75 | 69, 62, 63 | 35, 27, 31 |
| Longest write gap while the node is away, s | 0.5 for a crash; 2 | 0.37, **0.51**, 0.47 | 1.3, 1.3, 1.5 | 0.21, 0.19, 0.10 |
| Calls that failed all four tries, until 14 s after its return | 0 after a crash | None | None | None |
| Throttled tries | | 0, 0, 6,150 | 3,021, 815, 834 | None |
| Longest write gap after its return, s | | 0.29, 0.32, 0.41 | 0.35, 0.32, 0.50 | 0.48, 0.12, 0.76 |
| Highest median of a second, s | | 1.4, 3.5, 3.1 | 2.2, 1.5, 2.0 | 0.69, 0.01, 0.56 |

**One gap exceeded its target, by 10 ms.** With their own cores, two nodes of three cannot serve 70% of the peak, so requests queue for the whole outage, and a gap includes that
queue. The medians include the wait in the generator. The peak RSS was 1,980 of 2,048 MiB. An outage that needs a snapshot was not measured apart.

### Groups without a quorum

```sh
python3 scripts/measure/lost_quorum.py    # or --fault silence
```

Two of seven nodes are away for 20 s, so a fifth of the leaves have no quorum. A generator with 256 requests in flight offers 400
requests/s. On tmpfs, 77%, 73% and 83% were answered after `SIGKILL`. In three runs of an earlier development build, 42-77% were answered after `SIGSTOP`, when the generator stalls until
its earlier calls have timed out (`journal/decisions/250-congestion-collapse.md`).

## Overload

```sh
python3 scripts/measure/overload.py --server-cores 0-1 --client-cores 2-5 --parent-directory /dev/shm
python3 scripts/measure/overload.py --client-threads 6 --parent-directory /dev/shm
```

Three nodes with `--memory 2GB` and tmpfs share two cores of the same VM in three runs, and have six in one. The overload lasts 20 s. The generator has 16,000 connections, does not
retry, and drops a request that finds none free for 20 ms. The peak is the best of three closed loops just before each overload: 31,500-36,400 requests/s on two cores, and 111,000-122,000 on six. Every run
verified. A cell lists the runs on two cores, and then that on six.

| Measure | Target | 2x the peak | 5x the peak |
| --- | --- | --- | --- |
| Answered requests, relative to the peak | 80%; 35% | 80%, 93%, 119%; 94% | 87%, 89%, 76%; 82% |
| Item writes, relative to the peak | | 80%, 92%, 119%; 94% | 87%, 89%, 76%; 82% |
| Median latency of the answers, ms | | 82, 90, 106; 205 | 119, 88, 94; 197 |
| Their p99, ms | | 770, 819, 836; 295 | 885, 737, 918; 279 |
| Requests that reached the nodes, in peaks | | 0.9, 1.0, 1.3; 0.9 | 1.0, 1.0, 0.9; 0.8 |
| Time until a second without failures and with a normal median, s | 2 | 2, 2, 2; 1 | **3**, 2, 1; 1 |
| Peak RSS, MiB | | 994-996; 1,414 | 1,000-1,012; 1,424 |

The 119% shows that the VM's speed varies between a peak and its overload. In the recovery of 3 s, failures had ended after 2 s, and the next second's median was 10 ms.

**The goodput comes from back-pressure: the nodes saw at most 1.3 times the peak.** Excess requests [wait](../../docs/internals/routing.md#overload), which occupies the generator's
connections, so the rest of the load fails unsent. Refusing all of it at once would leave at most about 80% at 2x and 24% at 5x (`journal/decisions/230-overload.md`).

## Data larger than memory

```sh
python3 scripts/measure/purlane.py --memory-mib 1280 --direct-io --players 38500 --warmup 40 --write-rates 15000
```

The machine is that of the first section. Each of the three nodes holds 5,570 MiB, 4.4 times its memory, and uses no page cache. The virtual disk may have a cache of its own. The 60 s start 40 s after the
bulk fill, so compaction ran throughout. Every run verified.

| Run | Item writes/s, of 15,000 | Failed or dropped requests | p50 and p99, ms: GetItem | Writes | Transactions | Query | Cores | Peak RSS, of 1,280 MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 14,894 | **34,441** | 2.9, **1,016** | 5.6, **1,180** | 6.5, **1,638** | 6.8, **1,090** | 5.0 | 1,137 |
| 2 | 14,990 | 0 | 1.2, 4.9 | 2.5, 7.0 | 2.9, 7.7 | 3.0, 9.7 | 5.0 | 1,155 |
| 3 | 13,420 | **187,493** | 3.7, **1,040** | 7.7, **1,761** | 9.5, **2,638** | 8.0, **1,106** | 4.7 | 1,219 |

**The target of 15,000 item writes/s in limit was met in one run of three. The other two stalled for seconds, and failed requests.** Their cores were not saturated, and the cause is not established. Writes
that are refused while compaction clears the backlog of a fill are a known one (`journal/decisions/320-admission-after-bulk-writes.md`). Cold reads take 1.0-1.1 cores and compaction 0.5; `journal/decisions/321-batched-cold-reads.md` has the profile of a miss.

With the page cache, which is the default, the same memory is `--memory-mib 1024 --page-cache-mib 256`. The script then evicts table files in turn, which is not
a real limit. One run of commit 8af3fa2 with 37,000 players on a busy VM served 12,000 item writes/s with a p99 of **11** ms for GetItem and **16** ms for writes.

`scripts/measure/large_data.py` also restarts and rebuilds a node. The rest of this section is from version 0.1.0 on a busy machine. With `--memory 512MB`, a restart
with evicted table files was ready in 0.2 s. An emptied node with 2 GB was rebuilt in 28 s beside 2,500 item writes/s, with no failed call. On saturated
cores, 1.5 GB took 131 s, with **18,601** failed requests and an RSS of **559** MiB.

`scripts/measure/full_disk.py` fills a small volume; these results are from a tmpfs of 1 GiB. Whether writes or another
program filled it, every item stayed readable, and writes got a `ThrottlingException` that names the disk. A write
succeeded 0.2 s after the other program's file was removed. `DeleteTable` freed 715 of 731 MiB within 4 s, and with ample
space 224 of 250 MiB within 6 s.

## Width

```sh
python3 scripts/measure/width.py
```

Medians of one client in one run, in milliseconds, as raw HTTP / boto3. The three nodes had six cores and the disk of the same VM.

| Item size | 100 B | 4 KB | 400 KB |
| --- | --- | --- | --- |
| GetItem | 0.3 / 1.8 | 0.2 / 1.1 | 0.7 / 3.1 |
| PutItem | 0.9 / 4.9 | 0.7 / 1.9 | 4.1 / 7.0 |
| UpdateItem | 1.0 / 2.7 | 0.7 / 1.8 | 3.0 / 4.5 |
| Query of 1 MB | 5.7 / 311 | 1.9 / 17 | 2.4 / 6.5 |
| BatchGetItem of 100 keys, up to 16 MB | 0.5 / 4.2 | 1.0 / 6.2 | 28 / 89 |
| BatchWriteItem of 25 | 1.3 / 3.6 | 1.5 / 3.9 | 60 / 107 |
| TransactGetItems of 100, up to 4 MB | 0.3 / 4.9 | 0.8 / 10 | 4.3 / 14 |
| TransactWriteItems of 100, up to 4 MB | 1.2 / 6.5 | 3.8 / 14 | 18 / 36 |

| Case | Milliseconds |
| --- | --- |
| Scan of 1 MB; DeleteItem | 3.8 / 8.7; 1.0 / 3.0 |
| PutItem and GetItem with 25,000 attributes | 5.1 / 240; 1.2 / 132 |
| A queue's head behind no, 100,000 buffered and 100,000 checkpointed deletes | 0.3, 0.5, 0.3; the first Query takes up to 48 |
| With 1,000 tables: CreateTable, DescribeTable, ListTables, DeleteTable | 2.1, 0.8, 0.3, 217 (it waits until the name is free) |
| GetItem with 10,000 open connections, used in turn | 0.3; the node's RSS is 154 MiB |
| `coppice status`, `tree`, `hot-keys`, `admin check-replicas` | 11, 18, 11, 903 |

| A small GetItem, while the same node is saturated by | Median and maximum ms: 32 connections | 512 connections |
| --- | --- | --- |
| Query of 1 MB | 6.0, 14 | 6.9, 26 |
| GetItem of 400 KB | 1.8, 11 | 1.4, 7 |
| BatchGetItem of 10 MB | 11, 31 | 7.5, 82 |
| BatchWriteItem of 10 MB | 1.8, 38 | 3.7, 108 |
| BatchWriteItem of 15 MB in small attributes | 0.9, 15 | 4.6, 113 |

No small read was refused, and the peak RSS was 706 MiB of 1,024. A node submits 2 MiB of the writes of requests over 256 KB at a
time. With 512 connections, most 10 MB batches are refused for memory: 4 succeeded each second, against 37 with 32.

## Separate machines

**No `purlane` run of 60 s on separate machines was in limit. The one run on 1,000 machines did not hold the peak or verify
completely, and was not repeated.** 1,000 nodes on 100 machines did verify, at under 2% of the peak.

Unless stated, the machines are virtual, with one AMD EPYC core and 4 GiB, and each runs a load generator beside its node. Their network
is a tunnel that runs on the same core: a frame costs about 300 us, and the node itself gets about 20% of a saturated
core. An idle round trip takes 1.1-3.6 ms and an fsync 0.4-3 ms at the median. The host takes 1-3% of the median machine's
CPU at low load, and 45-65% of the worst one's, so the slowest machines set every p99. Requests are signed, peers use TLS,
and the data fits in memory except where stated. Each figure is one run.

```sh
scripts/start-node /data keys HOST ZONE SEED_HOST...              # on each machine, then `coppice init` once
scripts/load-test http://127.0.0.1:8000 INDEX COUNT START_AT out  # on each machine
coppice bench merge out-*/purlane.txt
```

### Scaling

`purlane` with 250 players a machine. The peak is a closed loop of 25 s with `--concurrency 128`; the other columns are
open loops of 20 s. Every run verified. The commit is c5b186b.

| Machines | Peak item writes/s | Per core | GetItem p50 / p99 at 50 writes/s a machine | At 250 a machine |
| --- | --- | --- | --- | --- |
| 10, twice | 11,916 and 12,318 | 1,212 | 4.4-5.0 / 12-68 ms | 12-13 / 74-107 ms |
| 30 | 27,043 | 901 | 4.3 / 12 ms | 16 / 92 ms |
| 100 | 54,383 | 544 | 5.0 / 38 ms | 60 / 251 ms |

![Rate per core against machine count](../images/scaling.png)

**The rate per core falls by 55% from 10 to 100 machines, against a target of 20%.** A gateway's requests spread over more
peers, so fewer share a frame; [holding and the grid](../../docs/internals/routing.md#batching-under-load) recover only part of that. On 100
machines the host took 54% of one machine, and 0.18% of the calls failed at the peak. None failed on 10 or 30. Commit 0daaf36,
which has neither measure, reached 11,428 on 10 and 21,932 on 30 other machines at the same time.

With an earlier commit, doubling a cluster from 14 to 28 machines under 2,800 item writes/s spread the leaves in
10 s, and draining it again took under 45 s; 0.03% of the calls failed and every item verified.

### Fewest cores

Fifty four-core machines, with the load on seventeen others, 25,000 players, a round trip of 4 ms and commit f013a98. **200 cores
did not carry the peak of 250,000 item writes/s. This run was not verified:** the test's own timeouts ended the generators first. The
latencies are therefore those of all request classes together, as the median of each generator's seconds.

| Offered item writes/s | Served | p50 / p99 | Failed calls | Cores used by a node |
| --- | --- | --- | --- | --- |
| 50,000 for 20 s | All | 17 / 94 ms | 0 | 0.6 |
| 125,000 for 20 s | All | 32 / 98 ms | 0 | 0.9 |
| 200,000 for 20 s | 198,000 | 49 / 156 ms | 0.5%, all in the last 6 s | 1.2 |
| Closed loop, 700 in flight for each node | 184,000, falling to 103,000 within 20 s | 31 / 3,900 ms at the end | 0.2% at the end | 0.9 |

A third of each machine stays idle, because one thread runs a node's turns and writes its sockets. On 20 such machines that thread was
51-86% busy, a turn took 4-5 ms, and a read crossed about seven turns (journal/decisions/161-batching-between-machines.md). The fall of the closed
loop is not explained. The host took more than a core from three machines, and gateways were pacing and refusing requests.

### 1,000 nodes on 100 machines

`scripts/load-test` ran once on 98 one-core machines with `NODES_PER_MACHINE=10`, `PLAYERS_PER_MACHINE=100` and `WRITE_RATE=4000`, which overloads them. The nodes had
`--memory 256MB` and split rates of 100 writes/s and 300 reads/s, since each had a tenth of a core. The code was commit 910b145, built without LTO, and the least
round trip was 2 ms. Two machines, with 20 nodes, could not reach 50 of the others from before the fill until after the verification. Two more, in one zone, were destroyed
under the full load. Every node's `coppice_oldest_intent_milliseconds` was read every 3 s; the slowest nodes missed some readings.

![Timeline of the run](../images/thousand-nodes.png)

| Measure | Result |
| --- | --- |
| `coppice init`; fill | 23 s; 735,000 items in under 2 minutes, into 7,500 leaves on 640 leaders |
| `purlane` at 1,600 item writes/s, 60 s | All served; GetItem p50 10 ms, p99 164 ms |
| `purlane` at 4,000, 2 x 60 s | 3,805 and 3,909 served, with the median machine 97% busy; 2.9% of the calls failed or were dropped; GetItem p50 261-336 ms, p99 8 s |
| Viral range, 90 s | Started 20 s late, waiting for two groups. Then up to 5,500 item writes/s; 0.1% of the calls failed |
| After the two machines were destroyed | Two of 1,001 groups had no lasting leader for 2-3 minutes; fully replicated within 240 s |
| Oldest unresolved transaction | At most 14.4 s on 89 machines. **At least four transactions on the other nine took 95-146 s.** |
| Verification | **Clean:** 823,923 items and all currency |

**Those transactions violate the 30 s of guarantee P6.** Probes and their connections starved two nodes on one slow machine. Both causes
are fixed since, and tested in simulation, but this run was not repeated with the fixes (journal/decisions/251-the-overload-repeated.md).

The controller was measured in a run of commit c5b186b at 1,800 item writes/s, in which no call failed when two machines were destroyed, and replication was
complete within 45 s:

| Measure | Result |
| --- | --- |
| Two of the controller's three nodes stopped for 25 s | The rate and the share of slow calls were unchanged. 9 calls failed; a data group had two replicas on the same nodes. |
| CPU of the controller's node; of the median node | 4-8% of a core; 1.4-2.8%. So the controller took 3-5%, without its share of the tunnel. |
| Connections and memory of the median node | 88-97; 72 MiB |

### 600 nodes on one machine

```sh
python3 scripts/measure/overloaded_fleet.py --nodes 600 --memory-mib 128 --server-cores 8-26 --client-cores 27-30 --parent-directory /dev/shm --port 20000
```

At commit cccc7bf, 600 node processes shared 19 cores and were offered 24,000 item writes/s for 120 s. Ten had a lower priority, and twelve were killed after 30 s. They served 9,100, with a
GetItem median of 1.0 s; 22,561 calls failed, and the run verified. **The oldest intent that was seen was 28.4 s old. Readings were 5-13 s apart, so this does not show that P6 held.**

### The load test on 100 and 1,000 machines

Both ran commit c287337, which has no relays, holding or grid. Half of the players were in a table with a 256 KB size limit. That gives the leaf count of 6 TB
with 37 GB of items; nothing was run with 6 TB.

![Timeline of both runs](../images/fleet-timeline.png)

| | 100 machines | 1,000 machines | Target |
| --- | --- | --- | --- |
| `coppice init` | 1.3 s | 6.6 s | |
| Leaves | 18,200 | 174,000 | 100,000 |
| Fill of new tables, closed loop | On every machine after 10 s, at 101,000 writes/s | 265,000 writes/s after 50 s, then falling to 23,000 | 250,000 in limit within 60 s |
| Peak offered | 25,000 item writes/s | 250,000 | |
| Peak served | 24,750-24,950; 0.04-0.15% of calls failed | 42,000-54,000, from the 292 generators that reported | All, in limit |
| GetItem p50 / p99 at that rate | 75-85 / 295-459 ms | 37-51 / 2,200-4,600 ms | p99 of 16 ms |
| Viral range | 29,800 item writes/s; 0.3% failed | 119,000, from 626 generators; a quarter of their calls failed or were dropped | |
| 1% of machines destroyed | Fully replicated within 46 s, with no visible drop in the rate | Within 90 s | 5 minutes |
| Memory of a node | | 254 MB median, 388 MB at most | |
| Verification | Every item and all currency | **Incomplete** | Clean |

On 1,000 machines, about twenty had lost their network links to many peers while they still reached their own followers.
Their groups kept those leaders and were unavailable to the affected gateways, which had no
other path in that commit. Most generators touch every group in their set-up, so 398 of 990 did not
finish the fill and 698 did not report the peak.

The verification read 18.7 million items and found none damaged or duplicated. It could not judge loss for 696 generators
or the currency. The run reported 662 violations. Each of the 54 that names a player is a wallet that a generator with a
failed fill was to create. Nearly all others are trades that were refused because an attribute was missing, which is what a
missing wallet causes, but they name no player. So the run shows no loss of an acknowledged write, and does not rule one out.

The controller's node used 15-19% of its core in all, its gateway and data included.

### Density

Six machines held 12-16 GB of replicas each, in 812 leaves of up to 64 MB, with `--memory 1GB`: 3-4 times their memory.

| Measure | Result | Target |
| --- | --- | --- |
| Bulk load | 13,600 item writes/s at 6 GB, 10,000 at 19 GB | |
| `purlane` at 250 item writes/s a machine, 60 s | All served and answered correctly; GetItem p50 19 ms, p99 124 ms | p99 of 16 ms |
| From start to `/health` after `kill -9`, with an empty page cache | 1.4-2.8 s | 5 s |
| Memory and disk of a node | 660-900 MB; 13-19 GB | |

That run used one slot in a hundred, spread over all players, and had no final verification.

## Simulated scale

**Nothing in this section ran on real machines.** `coppicedb-sim scale` runs the real node code on one thread in virtual
time, with in-memory disks and without HTTP, TCP, TLS or RocksDB. CPU time is a model: 300 us to send or to receive a frame,
0.3 us for each received byte, and 100 us for each client request. 5% of the machines are three times slower, and the first
packet of 10% of the pairs takes 0.5 to 4 s. Traffic is uniform, has Purlane's share of reads and transactions, and is 1-5% of
Purlane's rate, with the split limits reduced in proportion. Each item of one table is a leaf. Each figure is one run.

```sh
cargo run --release -p coppicedb-sim -- scale --nodes 1000 --start-seconds 5 --write-rate 12 --load-seconds 30 --skip overload
```

The runs with 100 and 300 nodes are of commit c5b186b. That with 1,000 is older than relays, holding and the grid.

| | 100 nodes | 300 nodes | 1,000 nodes |
| --- | --- | --- | --- |
| `--write-rate`, `--leaves-per-node` | 12, 200 | 6, 50 | 12, 200 |
| From the first start to full replication | 8 s | 19 s | 26 s |
| Idle node: frames/s sent and received, connections | 96, 18 | 93, 25 | 92, 16 |
| Idle controller's node: frames/s | 535 | 550 | 532 |
| Nodes that lead leaves, 5 s and 15 s after all gateways load two new tables | 93%, 99% | 59%, 99% | 33%, 98% |
| Requests that fail in the first, second and third 5 s | 0, 0, 0 | 0.1%, 0, 0 | 30%, 6%, 0.2% |
| Leaves, and routes in each cache | 19,150, 290 | 20,524, 1,412 | 218,931, 3,511 |
| Median node under that load: share of a core, connections | 16%, 99 | 14%, 59 | 19%, one to each leader |

The 1,000-node run took 20 GB for all nodes and their disks, and about 15 s of one AMD EPYC core for each simulated second of traffic.

| Fault, in this order | Failed requests/s in the first and second 5 s: 100 nodes, of 2,500 | 300 nodes, of 3,750 |
| --- | --- | --- |
| All replicas of the controller stopped | 0, 0 | 0, 0 |
| 2% of the machines cut from half of the others, for good | 0, 0 | 0, 2 |
| 1% of the machines destroyed | 0, 0 | 0, 0 |
| One zone loses power | 2, 0 | 2, 0 |
| Every process restarts at once | 3, 0 | 6, 0 |

Both runs recovered from their faults, and then read every acknowledged item. The one with 1,000 nodes was stopped before that
check. CPU time is a model, so the simulation says nothing about latency limits.

The overload phase multiplies the traffic, and destroys 2% of the machines after 10 s. Each seed ran once, on the code of commit f75827c
shortly before it was merged, and ended by reading every acknowledged item.

```sh
SHARED="--nodes-per-core 10 --frame-cost-us 350 --slow-machine-percent 0 --split-write-rate 25 --load-seconds 25"
cargo run --release -p coppicedb-sim -- scale --start-seconds 3 --slow-connection-percent 0 \
    --skip inspection,controller-down,partial-partition,machine-loss,zone-loss,cold-start ARGUMENTS
```

| `ARGUMENTS` | Requests/s offered | Served after the loss: mean, worst 5 s | Oldest intent of the run |
| --- | --- | --- | --- |
| `--nodes 990 $SHARED --leaves-per-node 10 --write-rate 1 --overload-factor 6 --overload-seconds 35` | 12,400 | 4,890, 4,342 | 6.5 s |
| `--nodes 240 $SHARED --leaves-per-node 30 --write-rate 2` | 4,000 | 1,727, 1,575 | 4.7 s |
| `--nodes 60 --frame-cost-us 600 --leaves-per-node 100 --write-rate 25 --overload-factor 8 --load-seconds 15` | 25,000 | 22,192, 21,782 | 5.0 s |
| `--nodes 24 --frame-cost-us 1200 --slow-machine-percent 15 --leaves-per-node 20 --write-rate 8 --overload-factor 12 --load-seconds 15`, seeds 0-7 | 4,800 | 2,439-4,080, 2,233 | 5.7-17.9 s |

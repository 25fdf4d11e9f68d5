# The final speed measurements

## Data at ten times the memory

Plain release builds of 7cf37bb3 and ca7d226d ran alternately on six cores and one disk of an idle AMD EPYC VM, with `--memory 384MB --direct-io`, 3.8 GB of `purlane --variant new-keys`, and the later build's generator.
A driver called `measure_rate` of `rate_in_limit.py`: a closed loop of 10 s, probes of 6 s, and then runs of 60 s in steps of about 6%, beginning at that build's previous best rate. The two builds of `make optimized` would have taken too long.
Rates are item writes/s for each core. Every run was verified, and no request failed.

| Build, in order | Runs of 60 s: rate, and write p99 in ms; bold is not in limit | Peak | CPU for a request at the peak, us | Peak resident MiB | The host delayed the CPUs for, s |
| --- | --- | --- | --- | --- | --- |
| 7cf37bb3 | 2,487: 9.7 | 4,296 | 103 | 394 | 2.1 |
| ca7d226d | 3,531: 8.0; 3,743: 6.7 | 5,274 | 84 | 354 | 0.7 |
| 7cf37bb3 | 2,487: 7.3; **2,636: 10.2** | 4,443 | 101 | 386 | 1.3 |
| ca7d226d | 3,644: 9.8; **3,863: 10.3** | 5,310 | 86 | 372 | 1.1 |
| 7cf37bb3 | 2,487: 10.0; **2,636: 17.4** | 4,979 | 90 | 383 | 34 |
| ca7d226d | **3,018: 200; 2,535: 62** | 4,023 | 88 | 379 | 2.6 |

**The targets are missed.** The ratios are 1.51, 1.47 and none, against 1.5, and no run reached 4,200. In limit, a request made 0.63 to 0.65 disk reads, and a replica wrote 4.9 to 5.2 bytes for a logical byte. No run lasted 15 minutes.

**The last run is unexplained.** Its fill took 93 s instead of 60 and its verification 85 s instead of 55, its merges had not ended 30 s after the fill, and a request made 0.8 disk reads. That fits a slower disk, but a sync took only 0.6 to 0.9 ms, and no run followed as a control.
[Entry 1143](1143-prefetches-under-overload.md) has another unexplained run, so a defect of the store's changes is not excluded.
A later comparison with 6cb107bd, which preceded those changes, points to the disk: in its third round, both builds became slow. The peaks were 4,555, 4,934 and 3,077, against 3,863, 3,867 and 2,626.

The gains that entries 1110 to 1143 measured one by one add up to about 15%, which matches the peak. The rate in limit rose by more. The fewer disk stalls of [entry 1141](1141-table-files-without-truncation.md) may explain that, but no run has separated them.

**What stands in the way.** In limit, a request still takes 117 to 122 us, against a roofline of 43. A turn has a fixed cost of 92 us with no large part ([entry 1112](1112-the-fixed-cost-of-a-turn.md)), and the p99 leaves its limit at 70% of the peak.
A rate of 4,200 thus needs a peak of 6,000. With this little memory, the item cache has only 25 to 59 MB.

## Against the first version

Commit 3320b36 has no direct I/O, so three nodes of `coppice cluster --threads 2 --memory 4GB` held 10,000 players in memory, on six cores of an idle AMD EPYC VM. Plain release builds alternated, with 8 s of `purlane --variant new-keys --concurrency 768` on a new cluster.
Every run was verified, and the host delayed the CPUs for at most 0.13 s.

| | 3320b36 | 1588f416 |
| --- | --- | --- |
| Closed loop, thousand item writes/s | 17.2, 18.0, 18.5 | 41.9, 52.3, 49.3 |
| Write p99, ms | 74, 58, 66 | 21, 19, 17 |

On another such VM, 6cb107bd, which preceded the speed changes, had 41.1, 37.8 and 41.4, against 20.2, 17.4 and 16.7 for 3320b36.

## The recommended cluster

**Question.** Does the final build meet the targets of [entry 951](951-the-recommended-cluster.md) in three verified runs of 60 s, alternating with 7cf37bb3? The runs of [entry 1152](1152-the-recommended-cluster-again.md) were shorter and fewer.

Plain release builds of 7cf37bb3 and 1588f416 ran on 24 servers and 30 clients with eight cores each, with that entry's command and `--phases fill,hold:60,peak:10,verify`. A first run on the new machines was discarded. Every run below was verified.
These hosts were far slower than that entry's: they took 13-27% of the median server's CPU, against 3-6%.

| Build, in order | Stolen from the median server, % | Failed or dropped of 250,000 | GetItem p50 / p99, ms | p99 of the median generator | Packets for a request | Closed loop, thousand item writes/s | For each core, against three machines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7cf37bb3 | 27 | **0.92%** | 67 / 3,949 | 3,834 | 0.66 | 325 | 76% |
| 1588f416 | 17 | 0.001% | 34 / **614** | 188 | 0.48 | 305 | **64%** |
| 7cf37bb3 | 13 | 0 | 28 / 334 | 144 | 0.91 | 292 | 69% |
| 1588f416 | 13 | 0 | 27 / **240** | 103 | 0.56 | 345 | 73% |
| 7cf37bb3 | 14 | 0 | 27 / 520 | 200 | 0.99 | 421 | 99% |
| 1588f416 | 21 | 0.002% | 38 / **868** | 258 | 0.47 | 270 | **57%** |

Three sets of three servers served 41,100, 51,600 and 85,400 item writes/s with the new build, and three others 44,400, 55,200 and 59,800 with 7cf37bb3. The last column divides by their means.

**The limit of failures holds in three runs of three, the closed loop's share in one, and the p99 of 56 ms in none.** The p99 follows the stolen time more than the build, so these runs do not confirm the gain of entry 1152.
The closed loop was lower in two pairs of three, so a cost of the longer write intervals is not excluded. Only the fewer packets are certain. The slowest clients lost up to 64% of their CPU, and again had the highest p99 and all drops.

## A stream's new shards

The same machines then ran 1588f416 at 60,000 item writes/s for 45 s, with a keys-only index and a stream of both images, to check the fix of [bug 780](../bugs/7780-new-shards-flood-one-group.md).
They served 59,500, three calls failed, and the run was verified. Consumers read 192 shards with a lag of 0.9 s at the median and 3.3 s at p99. GetItem's p99 was **1.3 s**, and one node's stream once lagged by 26 s.
No node made more than 11 of the 128 promotions, where one had made 64, so the shards were spread first. The build without the fix was not run at that rate.

## The fault scenarios

On 1588f416, the targets for a split under load, for the spreading of a hot range, for stale routes and for the time in doubt held three times of three. Goodput was 90% at two and at five times the peak, once each.
A hot item made 23,600 to 24,800 commits/s with skewed clocks, against a target of 25,000.
The target for one slow node of five held once for a slow processor, and six times for a saturated link at 62adc4d7. The other kinds of slowness were not run again.

# The final rate beyond memory

Three nodes had six cores and one disk of an idle AMD EPYC VM, and ran `purlane --variant new-keys`. Each section had its own VM. The first two used `measure_rate` of `rate_in_limit.py`, with the later build's generator.
Rates are item writes/s for each core, and bold marks a run that was not in limit. No request failed in any run below.

## One long run

The build of `make optimized` at 83be5ba0 had `--memory 1GB --direct-io` and 9.9 GiB of items. The nodes restarted before the first run and before the last. Every item was verified afterwards.

| Rate | Seconds | p99 of reads; of writes, ms | CPU for a request, us | Disk reads for a request | Bytes written for a logical byte |
| --- | --- | --- | --- | --- | --- |
| **4,200** | 40 | 31; 50 | 100 | 0.46 | 4.0 |
| **3,900** | 40 | 10; 21 | 109 | 0.46 | 4.5 |
| 3,600 | 40 | 3.7; 6.4 | 116 | 0.45 | 4.6 |
| 3,600 | 868 | 5.2; 9.0 | 116 | 0.47 | 4.6 |

The long run had 14.5 minutes, because the VM ends a command after 15. Its write p50 was 2.6 ms and its p99.9 154 ms; one second of its second minute had a p99 of 295 ms. The host delayed the VM's CPUs for 23 s in all.
A sync took 0.5 ms, resident memory peaked at 875 MiB, and a node's directory at 1.6 times its data. Right after the fill, and beside two compilers, a plain build was not in limit even at 3,000.

## Against 7d50ad21

The optimized build of 7d50ad21 failed through an error in our driver, and the time that was left allowed only plain release builds. The disk does not hold two clusters of 10 GiB, so each had `--memory 512MB --direct-io` and 5 GiB.
Each round restarted the nodes, ran a closed loop for 10 s, and offered two rates for 60 s each. A cell has each rate with its write p99 in ms. The host delayed the CPUs for about 1 s in each round.

| Round | 7d50ad21 | 3b775efa | Ratio of the best rates | Closed-loop peaks |
| --- | --- | --- | --- | --- |
| 1 | 2,100: 4.8; 2,400: 7.3 | **3,300: 60**; 3,000: 5.6 | At most 1.25 | 5,327; 5,373 |
| 2 | **2,400: 26**; 2,100: 6.5 | **3,000: 11.7**; 2,700: 5.9 | 1.29 | 4,419; 5,222 |
| 3 | **2,100: 14.5**; **1,800: 13.8** | 2,700: 5.5; 3,000: 6.2 | Over 1.67 | 4,389; 6,019 |

Every item of 3b775efa was verified afterwards, and those of 7d50ad21 were not. Both targets, 4,200 and a ratio of 2, are missed.
These rates are below the 3,100 to 3,400 that an earlier commit had on another VM ([entry 903](903-the-rate-in-limit-beyond-memory.md)), while those of 7d50ad21 are about the same.
The two commits never ran side by side, so a regression is not excluded, also not from the [lower priority of merges](1021-the-priority-of-merges.md), whose gain was measured only in windows of a second. The cause of the 60 ms in round 1 is unknown.

## Against the first version

Commit 3320b36 has no direct I/O, so this comparison has 1.4 GiB of data in `--memory 4GB`. The later build is a plain release build of 39df2d9d with a disabled event trace. Each run had 7 s, and the host delayed the CPUs for 26 s in three minutes.

| Three alternating rounds | 3320b36 | 39df2d9d |
| --- | --- | --- |
| Closed-loop peak, thousand item writes/s | 21.1, 23.7, 22.2 | 38.7, 31.9, 38.4 |
| Write p99 at 10,000 item writes/s, ms | 4.3, 6.0, 11.5 | 2.5, 8.4, 4.6 |

The rate in limit with the data in memory was not measured again.

## What stands in the way

The nodes serve 4,200, but not within 10 ms. The p99 reaches its limit at about 70% of the peak or below, so the target needs a peak of at least 6,000 in the steady state, which is 80 us for a request with no idle time.
A plain build took 91 us once its merges ran, against a roofline of 43 ([entry 1020](1020-where-the-time-goes-beyond-memory.md)). In the long run, checkpoints and merges took 0.27 of the 5.24 busy cores, the log 0.52, and the request threads 4.37.
Suspending all merges lowered the p99 by only a fifth, and no other setting of entry 1021 did better without falling behind. The remaining gain must come from the request threads, and from a disk without stalls of 10 to 60 ms, which three nodes share here.

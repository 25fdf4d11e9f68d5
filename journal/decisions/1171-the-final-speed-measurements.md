# The final speed measurements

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
The build without the fix was not run at that rate, so the fix's own effect is unknown.

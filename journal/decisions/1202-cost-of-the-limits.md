# What the limits on memory and load cost

The fixes of bugs 660 to 674 and 790 add work to prepares, replies and deliveries. Plain release builds alternated on six cores of an idle AMD EPYC VM, as three nodes of `coppice cluster --threads 2 --memory 4GB`.
Each workload ran a closed loop of 10 s on a new cluster, and was verified. `purlane --variant new-keys` had 768 clients, and `hot-item` 512. The index projected only keys, and the stream had both images.

| Thousand item writes/s | 45d8f7b0, before | 199ca548, with the first fixes |
| --- | --- | --- |
| `purlane` | 38.8, 49.8, 51.1 | 41.4, 56.0, 50.7 |
| `purlane` with an index and a stream | 18.7, 29.1, 24.2 | 19.2, 24.3, 23.7 |
| Its p99 in the median second, ms | 426, 39, 37 | 328, 221, 45 |
| Its failed calls | 58, 0, 4 | 84, 4, 0 |
| `hot-item` | 104, 111, 102 | 99, 111, 103 |

The host delayed the CPUs for 5 to 6 s in the first pair, and otherwise for at most 0.5 s.

## With all fixes

The same commands ran on another such VM. The host delayed the CPUs for over 20 s in the first pair, and otherwise for at most 0.9 s.

| Thousand item writes/s | 45d8f7b0, before | 051068ad |
| --- | --- | --- |
| `purlane` | 50.4, 37.9, 52.8, 52.9 | 36.5, 55.0, 49.6, 60.9 |
| `purlane` with an index and a stream | 17.0, 20.0, 23.7, 19.1 | 12.6, 24.1, 22.8, 23.0 |
| Its p99 in the median second, ms | 70, 45, 45, 51 | **557, 279, 221, 246** |
| Its p99 in the worst second, ms | 492, 492, 524, 410 | 655, 311, 426, 360 |
| Its failed calls | 2, 0, 0, 0 | **20, 13, 60, 24** |
| `hot-item` | 66, 85, 109, 110 | 69, 109, 108, 77 |

No rate differs by more than the runs do. **With an index and a stream, the tail at saturation is worse in all four pairs.** The earlier build had such a p99 in some seconds, and the later one has it in most.
The cause is not traced, and no run measured that workload below saturation. The fixes stay, because the earlier build could exceed its memory and crash in a loop.

The cause was found later, and is [bug 880](../bugs/7880-queue-is-read-too-slowly.md).

## After the fix of the tail

The cause was [bug 880](../bugs/7880-queue-is-read-too-slowly.md). The same commands ran on a third VM, with four threads in the generator. The host delayed the CPUs for 1.1 and 2.2 s in the last pair, and otherwise for under 0.2 s.

| Thousand item writes/s | 55ccdd2c, before | 0595cc0d |
| --- | --- | --- |
| `purlane` | 52.1, 49.3, 43.9 | 49.3, 49.4, 44.7 |
| `purlane` with an index and a stream | 18.1, 26.6, 19.5 | 22.7, 23.2, 19.1 |
| Its p99 in the median second, ms | 249, 32, 49 | 41, 42, 53 |
| Its p99 in the worst second, ms | 1,049, 360, 492 | 53, 70, 63 |
| Its failed calls | 86, 0, 0 | 0, 0, 0 |
| Thousand records that the consumer read during the run | 97, 94, 0 | 222, 219, 182 |
| `hot-item` | 113, 103, 75 | **104, 100, 70** |

The worst second is better in all three pairs, and the stream keeps up. The earlier build's best rate came from leaving its deliveries for later. `hot-item` is 3 to 8% lower in all three pairs, which is less than the runs differ.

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

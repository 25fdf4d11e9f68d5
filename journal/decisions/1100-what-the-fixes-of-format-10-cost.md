# What the fixes of format 10 cost

**Question.** Several fixes are on the request path: the [dating of writes](../bugs/7003-timed-out-write-applies-after-a-read.md), the [order of updates](../bugs/7602-update-passes-an-acknowledged-transaction.md) and the stamps that [detect a rollback](../bugs/7420-rollback-omits-a-node.md). What do they cost the game?

**Method.** Release builds of d2a96c36 and 065017cd ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. Three nodes with two threads each shared six cores, without keys, and their data fitted in memory. Each figure is the mean of about 12 s of a closed loop on a new cluster.

```sh
taskset -c 0-5 coppice cluster --data-dir data --threads 2 --memory 4GB &
taskset -c 8-23 coppice bench WORKLOAD --endpoints ENDPOINTS --warmup 3 --duration 12 --concurrency 512
```

| Workload, in item writes/s | Before | After |
| --- | --- | --- |
| `purlane` | 52,260; 61,515; 51,891 | 60,049; 56,675; 39,484 |
| `purlane --index keys-only --stream keys-only` | 31,109; 35,678; 35,981 | 40,741; 36,014; 25,981 |
| `hot-item`, with two writes for each transaction | 135,399; 135,946; 125,718 | 130,296; 138,729; 100,004 |
| `hot-item --stream keys-only` | 70,604; 64,950; 85,388 | **2,993; 2,789; 2,486** |

No request failed. In the last run of the new build, the machine's CPUs waited 14 s for their host, against 0.1 s in the other five, and all its figures are the lowest.

**Result.** The first three rows show no cost beyond a noise of about 15%. A hot item with a stream has a twenty-fifth of its rate, and its p99 rose from about 24 ms to 360-430 ms. That is the price of the right order, and the entry of bug 602 names the design that could regain it.

**Not measured.** The peak is not the rate within the latency limits, and no data was beyond memory. Two later fixes are on the request path too: the [replay records under TLS](../bugs/7127-retry-without-identity.md), which only nodes with keys write, and the check for [lost items](../bugs/7024-one-lost-key-ends-a-group.md).

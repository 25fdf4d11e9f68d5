# The recommended cluster, with a write interval for each link

## The question

Do 24 eight-core machines now meet the targets of [entry 951](951-the-recommended-cluster.md), and how does commit 7cf37bb3 compare on the same machines?

## The runs

```sh
scripts/load-test ... --machine-count 54 --client-count 30 --gateway-only --allow-plain-http --players 3000 --small-leaf-size 64MB --generator-threads 4 \
    --fill-concurrency 16 --fill-warm-rate 10417 --write-rate 10417 --concurrency 1365 --phases fill,hold:25,peak:15
```

The clients have eight cores, since those with four were the limit ([entry 1150](1150-where-the-tail-waits.md)). **These figures are therefore not comparable with those of entry 951.**
The new build has [entry 1151](1151-write-intervals-for-each-link.md), and also the changes to slow nodes and to the request path that preceded it. The rows are in the order in which they ran, each with fresh data that fits in memory.
The last three held the rate for only 15 s, and the closed loop for 12. Only the fourth row had a verification, which found all 5,394,375 items. The hosts took 3-6% of the median server's CPU, 35-61% of the slowest one's, and up to 68% of a client's.

| Build | Failed or dropped of 250,000 | GetItem p50 / p99, ms | p99 of the median; the slowest generator | Packets for a request | Closed loop, thousand item writes/s |
| --- | --- | --- | --- | --- | --- |
| New, without link-time optimization, on new machines | 0 | 19 / 87 | 58; 165 | 0.72 | 484 |
| The same with `--threads 16` | 0 | 27 / 102 | 84; 168 | 0.51 | 391 |
| 7cf37bb3 | 0.20% | 16 / 1,384 | 53; 1,942 | 1.33 | 541 |
| New, without link-time optimization | 0 | 21 / 96 | 55; 249 | 0.62 | 466 |
| New | 0 | 21 / 389 | 62; 872 | 0.69 | 504 |
| 7cf37bb3 | 0.18% | 16 / 1,090 | 74; 2,179 | 1.35 | 378 |
| New | 0 | 21 / 221 | 134; 461 | 0.65 | 471 |

Three sets of three servers served 59,200, 72,000 and 80,200 item writes/s in the closed loop, without link-time optimization. With 7cf37bb3, three other sets served 50,400, 65,900 and 84,000.

## The answer

- **Failures: met in these short runs.** Two earlier runs of 222 and 246 s, with the changing settings of entry 1151, failed 0.0001% and none. All drops of 7cf37bb3 were on the slowest client.
- **Closed loop: met.** A core of the large cluster has 83-86% of the three-machine mean, for the same build. 7cf37bb3 has 71% and 101%, so this is due to the larger clients, and not to the new build.
- **A p99 of 56 ms: missed,** by a factor of 1.6 to 7. It is at least 2.8 times lower than that of 7cf37bb3. The median generator's p99 has not improved, and **the p50 is 3-5 ms higher**, which is the longer write interval.

## What stands in the way

Each client sends 3.3% of the requests, so the slowest client alone sets the p99, and its host takes up to two thirds of its CPU. Its generator and its gateway share that machine, so no change to the servers can help it.
The median generator is at the limit. Its requests take three hops through tunnels that are over half busy, and a ping alone has a p99 of 16-22 ms. On slower hosts, the same messages had a p99 of 76-304 ms with no database (entry 1150).

## With an index and a stream

One run of the new build had `COPPICE_BENCH_INDEX=keys-only` and `COPPICE_BENCH_STREAM=both-images`, with the generators consuming the stream. **It served 102,000 of 250,000 item writes/s, and 57% of the requests failed or were dropped.**
The closed loop that followed served 68,000, while the stream lagged by 50 s. The typical server sent 189 MB/s and received 134, against 112 and 51 for the whole rate without them. Single machines had turn delays of 200-600 ms, and the index and the stream lagged by up to 14 and 24 s.
The cause was not traced further. The same run of 7cf37bb3 had not ended 38 s after its time, when the machines were returned, so it gave no figure. An index alone was not run.

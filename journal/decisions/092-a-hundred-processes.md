# A hundred processes on one machine

## Question

The simulator has no TCP, RocksDB or threads. Do founding, pacing and failover hold on real processes above 32 nodes?

## Runs

100 nodes in 3 zones ran on 6 shared cores, each with `--threads 1 --memory 128MB --split-size 256KB
--split-write-rate 20 --split-read-rate 60`. `coppice bench purlane` had 400 players and offered 400 requests/s for 60 s.
Three times, 11 nodes of one zone got `kill -9` and started again after 5 s. The victims included two join addresses.

| | Run 1 | Run 2 |
| --- | --- | --- |
| The host's load average at the end (32 cores) | 191 | 119 |
| `init` | 8.6 s | 1.3 s |
| Leaves | 1,796 | 1,785 |
| Failed and dropped requests, of 24,000 | 6 and 7,888 | 0 and 0 |
| GetItem p50 and p99 | 709 ms, 16 s | 30 ms, 289 ms |
| Resident memory of the median and the largest node | 64 and 108 MiB | 61 and 117 MiB |
| Descriptors of one node | 127 | 126 |
| One owner for each item, currency, `check-replicas` | Clean | Clean |

## Result

Nothing was lost or wrong. Run 1 stalled for seconds before the first kill, and for most of its time. The same binary did not
in run 2, and at 4 requests/s for each gateway the pacing window of 20 is hardly reached, so the cause is probably the shared
cores or disk. That was not established. Neither run's latency says anything about separate machines.

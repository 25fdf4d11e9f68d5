# Where the time of bulk work goes

All runs were on six cores of a 32-core Xeon VM whose other programs kept its load average at 55-120, and took 10-20% of the time of these cores from waiting shards.
The game's p99 without any job varied from 6 to 20 ms. Only large differences in latency are therefore real, and the share of the idle capacity that a job gets could not be measured.

## The jobs beside the game

`bulk_jobs.py` ran 7cf37bb3 once, on four one-core nodes with 173 MB on tmpfs and 6,000 requests/s. Times are percentages of the four cores.

| Job | Shards: running; waiting for a CPU | Checkpoints and merges | p99 in the median; the worst second, ms | The job |
| --- | --- | --- | --- | --- |
| None | 37; 13 | 0 | 6.9; 7.7 | |
| Scan, 64 segments | 47; 22 | 0 | 10.8; 17.4 | 49,500 items/s |
| Load, 64 clients | 40; 18 | 1 | 9.2; 28.7 | 4,800 items/s |
| Base scan | 38; 18 | 0 | 9.2; 14.8 | 10.7 s |
| Restore | 43; 23 | 6 | 18.4; 147 | 21.9 s |
| None, with the backup still running | 45; 17 | 1 | 10.8; 19.5 | |
| Migrations | 43; 18 | 0 | 9.7; 13.8 | 8.4 MB/s |
| Index backfill | 49; 16 | 4 | 8.2; 13.3 | Unfinished after 12 s |

No job took much CPU. The other programs' delays count as queueing, which holds the budget near its least share. The restore stands out for its bursts, and not for its rate.

## The restore

Each of a node's eight tasks kept four chunks of 256 KB in flight. At the start, all tasks also read, verified and decoded 16 MB each. A profile in bins of 50 ms showed those threads taking 60% of a core then, although each has a low priority.

Beside the foreground, a chunk now has 32 KB, and the tasks of a shard start at 64 MB/s of input. An idle cluster restores as before. Each cell has three alternating runs.

| Change | p99 in the median second, ms | In the worst second | Duration, s |
| --- | --- | --- | --- |
| Release builds at 6,000 requests/s: before | 9.2, 14.3, 14.3 | 53, 78, 86 | 15.9, 16.6, 15.3 |
| Small chunks alone | 14.8, 16.4, 15.9 | 55, 57, 45 | 15.8, 19.3, 17.0 |
| Development builds at 5,000 requests/s: before | 13.3, 11.3, 10.8 | 106, 61, 78 | 14.6, 12.6, 11.4 |
| **Small chunks and spaced starts** | 10.2, 10.2, 10.2 | 45, 20, 30 | 15.3, 11.8, 11.0 |

The worst second is the gain. Small chunks alone did not lower the median, against the guess of [entry 941](941-bulk-jobs-in-short-steps.md), and its differences are within the noise of the seconds without a job.
The spaced starts were not measured alone. The measured builds also charged the loading of tokens to the budget, which was left out afterwards.
The first second is still the worst, and the shard still verifies each block of 4 MB in one step.

# Page faults and preemption

Zeroing huge pages took 7-13% of the samples and stalled the core thread for 15-75 ms (entry 018), because mimalloc returned
each freed write buffer to the kernel. Now it keeps freed memory, so RSS stays at its peak, and a thread faults in free memory
while the process grows. The log thread also has a short time slice and background threads a long one.

Commit 4e4b381 turns off each measure of this entry and the next by a variable. Puts from 128 clients on an idle VM, one run
of 5-6 s each:

| Off | Thousands/s | p99 ms | Longest gap ms | CPU us |
| --- | --- | --- | --- | --- |
| Nothing | 41.7 | 6.7 | 5 | 109 |
| Retaining memory | 39.6 | 7.5 | 2 | 113 |
| Prefaulting | 36.9 | 7.5 | 3 | 121 |
| Time slices | 36.4 | 7.5 | 4 | 126 |
| Pacing checkpoints | 39.1 | 7.0 | 3 | 112 |
| Mapping checkpoints | 38.9 | 7.0 | 21 | 105 |
| Limiting compaction | 38.9 | 7.2 | 2 | 113 |
| All | 39.3 | 8.7 | 26 | 101 |

No single gain is clearly above the noise. Together they cut the p99 of transactions from 15.8 to 8.0 ms, and the median
latency of `purlane` at 30,000 writes/s from 913 to 32-69 ms, in one run each. The log thread still waits for a core longer
than it runs at that load, so the time slice does less than was hoped.

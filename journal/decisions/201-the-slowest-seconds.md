# What the slowest seconds of `purlane` wait for

## Problem

Entry 110 ended with write stalls of 60-100 ms in three of six runs of 60 s, and no cause. The suspects were the end of a compaction,
first-touch page faults, a wait for the 100 ms heartbeat tick, and the leader's overlay, which was pruned in time quadratic in the pending entries.

## Method

A temporary build logged every turn over 3 ms, with the thread's page faults and context switches, and every log job over 6 ms. A sampler recorded
the disk's writes and discards, the host's steal time and each thread's CPU once a second. The overlay was fixed first. It had 0.5% of the samples, and
that change was not measured alone.

## Results

Six runs of 30,000 item writes/s for 60 s on an idle 32-core VM with thin LTO, alternating between two groups for each node and the default of four:

| Groups that a node leads | Write p50, ms | Write p99, ms | Worst second's p99 | Log jobs over 6 ms | Turns over 3 ms |
| --- | --- | --- | --- | --- | --- |
| 2 | 4.5, 3.1, 2.9 | 17.2, 9.0, 9.2 | 23, 12, 13 | 180, 5, 4 | 23, 17, 8 |
| **4** | 2.5, 2.4, 3.0 | 8.7, 7.6, 10.0 | 20, 10, 13 | 30, 7, 19 | 77, 4, 21 |

- **The stalls did not recur**, in these runs or in one of 100 s that contained a whole compaction. No log job in the seven worst seconds of any run took over 13 ms, and no turn over 7.
  So the overlay may have been their cause, or the host of that day; this does not show which. The same code had a write p99 of 11-17 ms on that host.
- The worst seconds are those of a compaction, which takes 0.3-0.5 cores beside a checkpoint's 0.2, on the CPUs that the API and log threads use. All three
  replicas compact at the same time, because they write the same bytes.
- Turns of 6-8 ms with one page fault each are the first touch of a huge page. Nearly all were in the fill, which outruns the thread that prefaults.
- Fewer groups were meant to give fuller entries and fewer confirmation rounds. They were slower, in the median by 0.6 ms. The default stays.

## Not built

| Option | Reason |
| --- | --- |
| A follower appends its writes unsorted, and the checkpoint sorts them | Inserting into the write buffer has 3% of the samples of `purlane` and 3.8% of a transaction's. Two thirds are followers', and sorting gives some back. A new leader would have to sort first. |
| A hash table as the write buffer | A leader needs the order for scans, so it would keep both, and growing the table stalls a turn. |
| Fewer syncs | The log threads have 13% of the CPU, but that cost yields under pressure: in the slowest seconds of a busy machine they synced a third as often. The tail depends on the work for each request. |

A run of 400 s, meant to show the expiry of retry records, shared its cores and disk with another benchmark by mistake, and shows nothing.

# The cost of a secondary index

## Question

The design expected a keys-only global index to keep 85% of the rate of `purlane`, and one with all attributes 70%.

## Method

Three nodes of two threads ran on six cores, and the generator on four others. Each configuration got a new cluster with 600 players, and the configurations alternated three times.
Compilers and the full test suite kept the load average of the 32 cores between 80 and 160, so even the runs without an index missed the latency limits. The closed-loop peak and the CPU time
therefore stand in for the rate in limit.

## Results

- **A keys-only index costs 7-11% more CPU for an item write at the peak, and one with all attributes 16-46%.** At 6,000 item writes/s the share is larger, 12-36%. The likely reason is that a delivery every 10 ms
  and a round every 100 ms cost the same at any rate; it was not profiled.
- **An idle cluster of three one-thread nodes takes 0.06-0.10 cores with an index, and 0.02-0.04 without.** The rounds and the polling of the queues never stop while a feed exists.
- **A consistent read of a global index takes 47-75 ms at the median.** It needs about four rounds, each with a log entry or a confirmation in every group, and one delivery.
  Its p99 met 150 ms in two runs of six. On a local index the median is 13-15 ms, most of it the wait for the next batch, and the p99 missed 25 ms in both runs.
- **A backfill of 220 MB took 3.7 and 4.0 s for keys only, and 5.2 and 6.1 s for all attributes**, before the background budget paced it. That is 18-20 and 12-14 MB/s for each node, against a target of 30.
  The times include the barrier and the final wait, which weigh on so small a table. It took about 18 and 47 CPU-seconds for a GB. With all nodes on two cores, it took 4.0 and 7.9 s.

## Not tried

- Waking the delivery when a local read waits, instead of at the next 10 ms.
- Stopping the rounds while no group has captured a change.
- Comparing a table without an index with the commit before feeds. Its added work is a few tests of an empty map for each write, and was not measured.

## The runs

| Measure | No index | Global, keys only | Global, all attributes | Local, keys only |
| --- | --- | --- | --- | --- |
| Closed-loop peak, as a share of that without an index | 19,000-25,000 item writes/s | 87%, 89%, 87% | **65%**, 92%, 83% | |
| CPU for an item write at the peak, in us | 158, 169, 189 | 169, 188, 209 | 231, 196, 242 | 172, 207 |
| PutItem p50 at 6,000 item writes/s, in ms | 2.4, 1.4, 1.8 | **2.8**, 1.4, 1.3 | **4.6**, **2.3**, **2.2** | 1.5, 3.3 |
| Highest of about 80 samples of the lag at that rate, in ms | | 32, 22, 36 | **67**, **367**, 33 | **56**, 32 |
| Consistent Query at that rate, p50 / p99 in ms | | 75 / **256**, 47 / **167**, 59 / 123 | 55 / **155**, 52 / **397**, 61 / 137 | 15 / **40**, 13 / **51** |
| Backfill of 220 MB on an idle cluster, in MB/s for each node | | **20**, **18** | **14**, **12** | |

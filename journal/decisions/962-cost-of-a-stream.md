# The cost of a stream

## Question

The design expected a stream with both images to keep 55% of the rate of `purlane`, with a p99 lag of 300 ms.

## Method

`scripts/measure/streams.py` ran three nodes of two threads on six cores, and the generator on four others. Each configuration got a new cluster, and they alternated three times.
The full test suite kept the load average of the 32 cores between 100 and 200, so even the runs without a stream missed the latency limits, and one run with both images was faster than its control.

## Results

- **Keys alone cost 10-14% more CPU for an item write at the peak, and both images 11%, 45% and 48%.** The first of those three had a quieter machine. A record is written to its queue, to its shard, and deleted from the queue, on three replicas each.
- **The lag is 170-215 ms at the median, and its p99 met 300 ms in five runs of six.** It was not profiled. By design, a record waits 10 ms for its delivery, up to 100 ms for the round that finds it delivered,
  and another 100 ms for the round that publishes the watermark. That gives a median near 160 ms on an idle machine, before any work.
- **Resharding and the archive work together on real processes.** A table took 60 puts/s of 100 KB for 36 s, with both images and a local retention of 5 s. Its stream went from 4 to 8 shards by itself,
  and a consumer then read all 2,160 records in order. `status` showed 127 MB in the cluster against a projection of 60 MB, which omits the pause between passes and the time to move.

## Not tried

- Publishing a round's watermarks at once, or fast rounds while a consumer is at the head of a shard. The first would take about 100 ms off the lag, for twice the messages of the rounds.
- Deleting a whole expired leaf with one range deletion. Trimming reads and deletes each record, and at a steady state adds that to the figures above.
- About 100 nodes. A round takes 0.5 ms for each group, so the lag there should be seconds.

## Planted bugs

The simulator caught each of the nine planted bugs of streams that have no test of their own, within the first 19 seeds.
It did not catch a barrier that ignores intents in four minutes of seeds, so that bug names a unit test.

## The runs

| Measure | No stream | Keys only | Both images |
| --- | --- | --- | --- |
| Closed-loop peak, as a share of that without a stream | 14,100, 15,700, 19,400 item writes/s | 100%, 83%, 69% | 141%, 62%, 62% |
| CPU for an item write at the peak, in us | 193, 207, 200 | 213, 237, 227 | 214, 300, 296 |
| From the commit to a consumer at 6,000 item writes/s, p50 / p99 in ms | | 195 / 273, 174 / 241, 211 / 294 | 168 / 234, 215 / **307**, 206 / 296 |

# Where the slowest requests of the recommended cluster wait

## The question

At 250,000 item writes/s on 24 eight-core machines, GetItem had a p99 of over a second while the nodes used a quarter of their cores ([entry 951](951-the-recommended-cluster.md)).
On which machines and in which queue do those requests wait, and what p99 do the same messages have with no database behind them?

One machine cannot answer that, because its loopback network has no queue. Fewer machines cannot either: the packets of a machine grow with the number of its peers, and the slowest of 64 machines sets the tail.

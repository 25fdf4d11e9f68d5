# The recommended cluster

## The question

Do 24 eight-core machines serve 250,000 item writes/s with a GetItem p99 of 50 ms, and does each of their cores reach 70% of the closed-loop rate that it has among three such machines?
How does commit 7d50ad21 compare on the same machines?

One machine cannot answer that. It has 32 cores, not 192, and the cost of a request grows with the number of shards that exchange frames over a real network.
The run needs 24 servers and about eight clients with eight cores each.

# Bug 114: `status` reported nodes as down that it had not asked

**Found by** the independent test of large clusters: with one zone of 600 shards silent, every node was "down" and every group "unavailable", while the cluster served.

**Cause.** A round had 64 calls in flight and started none after 20 s. Silent shards held all 64, and the rest of the queue was dropped.

**Fix.** A round calls every target. Each call without a reply allows three more in flight, so N silent nodes take about log4(N / 64) timeouts, and a healthy cluster still sees 64 calls at a time.
`check-replicas` and `remove-node` use the same rounds.

**Test.** `test_status_asks_every_node_however_many_are_silent` in `controller/tests/cluster/silent_nodes.rs`.

# The scrubber test damages live copies

**Problem.** In 10 of 72 runs of `test_scrubber_repairs_flipped_bits_of_two_nodes_that_nobody_reads`, a node made no repair. Each of those runs had
migrations, equal replicas and intact documents. The test damaged documents 0 and 1 in any table file, so it had probably hit a copy that a migration had left behind.

**Decision.** The test ends the heat splits, spreads the leaves and writes the documents again. On each node it then damages every copy of a document
that the node's log lacks, so one of those copies is live. It still requires a repair on both nodes without a read.

The balancer can still move a leaf after the restart. Only if the tree shows that does the test check the data and begin again with a new cluster.
A repeat after every timeout would have hidden a scrubber that sometimes misses damage.

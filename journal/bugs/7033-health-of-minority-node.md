# Bug 33: `/health` is 200 on a node that serves few groups

**Found** by reading, and shown by the independent test of operations: two isolated nodes served 3 of 42 tables.

**Cause.** One group with a quorum makes a node ready (entry 480). A node cannot tell its own isolation from the loss of most others, and in that case a stricter rule would eject every gateway. A fix therefore needs a fallback in the load balancer too.

**Fix.** A node without a controller, or whose map has half of the nodes down, probes 16 random groups. After two such surveys in which most did not answer, it is not ready (`controller/src/agent/health.rs`).
Every group has its quorum on at most one side of a partition, so the side with most groups stays ready. `haproxy.cfg` lists each node again as an unchecked backup, for the case that no side has most.

**Cost.** After the loss of most groups, every node answers 503. A load balancer without such a fallback then stops serving the remaining keys. With more than 16 groups, the verdict of a node that reaches about half of them can alternate.

**Tests.** `test_node_that_reaches_few_groups_is_not_ready` and `test_haproxy_uses_nodes_that_all_fail_their_health_check`.

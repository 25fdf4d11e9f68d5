# Bug 33: `/health` is 200 on a node that serves few groups

**Found** by reading, and shown by the independent test of operations: two isolated nodes served 3 of 42 tables.

**Cause.** One group with a quorum makes a node ready (entry 480). A node cannot tell its own isolation from the loss of most others, and in that case a stricter rule would eject every gateway. A fix therefore needs a fallback in the load balancer too.

**Open;** no fix was tried. `test_node_that_reaches_few_groups_is_not_ready` in `node/tests/cluster/known_issues.rs` is expected to fail.

# Bug 201: the replicas on a disk that hangs or is very slow are never replaced

**Found by** the independent test of the core. With one of five disks hung for 7.5 minutes, its node was `up` and not degraded, and 7 of 11 groups had two working copies. With syncs of 1.5 s, four replicas stayed.

**Causes.** A sync was measured only when it ended, so a hung disk looked idle. And the planner moved replicas off a degraded node only in healthy groups, which that node's own lag prevented.

**Fix.** A window in which no sync ends counts the age of the pending one. A voter that lags, or a copy that has not arrived, is replaced as a repair once its node has been degraded for the usual 5 minutes, however many nodes are degraded.
It needs a node with room that is not degraded, and keeps the failure domains. The move is the usual exchange, whose two quorums the healthy voters form without the slow one.

**Cost.** None without a degraded node.

**Test.** `test_replicas_leave_a_disk_that_hangs_or_cannot_keep_up` in `node/tests/cluster/degraded_nodes.rs`.

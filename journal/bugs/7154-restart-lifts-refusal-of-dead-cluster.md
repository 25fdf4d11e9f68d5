# Bug 154: a live node's restart lets a displaced dead cluster serve

Found by the independent test of the fixes of bugs 56 and 57. After each restart of a live node, the nodes of the dead cluster briefly returned old values and acknowledged writes.

**Cause.** A node that had not reached its controller yet called its cluster unavailable. The dead cluster had the higher rank, so only its own unavailability held its verdict, and that message lifted it.

**Fix.** While the contact lasts, a node that refuses requests goes on refusing until its own cluster has a leader in every group.

**Cost.** None without a conflict.

**Test.** `test_dead_cluster_keeps_refusing_requests_while_the_nodes_of_its_replacement_restart` in `crates/node/tests/cluster/other_clusters.rs`.

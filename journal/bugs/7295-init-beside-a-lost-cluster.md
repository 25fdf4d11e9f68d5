# Bug 295: `init` beside a lost cluster's gateway gave wrong advice

**Found by** the independent test of the operator's tools. All data nodes were emptied while a gateway-only node kept running. `init` was refused with "other nodes join it without init", but they never joined.

**Cause.** The message assumed that the other cluster has a quorum. The refusal itself is right, since a waiting node cannot tell a lost cluster from one that is down.

**Fix.** The message names that condition, and says to stop a lost cluster's remaining nodes and when to repeat `init`.

**Test.** `test_init_beside_the_gateway_of_a_lost_cluster_names_the_remedy` in `crates/controller/tests/cluster/init.rs`.

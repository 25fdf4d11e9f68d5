# Bug 272: a table that is created in a dead cluster stops its replacement

**Found by** the independent test of clients, as a gap in the fix of [bug 271](7271-dead-seeds-stop-replacement.md). Two of three seeds restarted on their old data directories, with a quorum of the old controller, and a client created a table through one of them.
The replacement lacked a group, and its five other nodes then refused every request. No clock was wrong.

**Cause.** A cluster that lacks a group yields to one that has most of its join addresses and a table that is newer than its own oldest. A dead cluster whose controller has a quorum can create such a table.

**No rule over tables fixes it.** The replacement then sees another cluster with one table before its own and one after. A dead cluster sees exactly that if one table of its replacement was dated by a slow clock.
Comparing the two oldest tables was the first fix of bug 271, and it let that dead cluster return old values. The time of `init` comes from one wall clock too. Ignoring the tables that follow the first contact
would let a dead cluster serve beside a replacement that was still empty at that contact. The rule therefore still prefers an outage to a wrong answer.

**Fix.** The [init token](../decisions/711-one-init-for-each-key.md) gives a replacement its own cluster key, so it never hears from the dead cluster.

**Tests.** `test_later_table_of_a_dead_cluster_does_not_stop_a_replacement_with_a_new_key` in `crates/node/tests/cluster/other_clusters.rs`, and on real processes
`test_replacement_with_a_new_key_is_unaffected_by_the_nodes_of_the_replaced_cluster`.

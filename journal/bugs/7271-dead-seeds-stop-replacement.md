# Bug 271: two seeds of a dead cluster stopped its replacement

**Found by** the independent test of the core, as a regression of the fix of bug 55. Two of three seeds restarted on their old data directories, which cost the new cluster one group. Its other five nodes then refused every request.

**Cause.** A cluster that lacked a group yielded to any that held most of its join addresses, and took that for the later one. Seeds can also return to the earlier one.

**Fix.** `controller/src/agent/split_brain.rs`. A cluster's summary has the creation time of its newest table, and a mere majority of join addresses counts only if that is after the other's oldest.
A node whose map has no table yields only if its controller has just updated that map: a stored map can precede the first table, and one node's verdict stops all members.
The rule now applies in fewer cases and in no new one.

**The first fix let a dead cluster serve.** It compared the two oldest tables, also if all join addresses were in the other cluster. The independent test of that fix dated one table an hour wrong, and the replaced nodes
returned old values in 20 of 40 reads. All join addresses now decide without a clock, and one rightly dated table in each cluster suffices otherwise.
The independent test of that change found that a replacement with another list could yield first, after which the dead cluster served. A cluster now yields to a later one even if that has yielded.

**Left.**

- The returned seeds serve the old groups whose quorum they hold, as before. They see the same as the seeds of a cluster that an operator has restored after a mistaken `init`.
- The times come from wall clocks. If every table of the replacement is dated before every old one, it lacks a group, and a join address is silent, the dead cluster serves. That is an expected failure.
- If all join addresses return to the dead cluster, or most do and it has a table that is dated too late, they stop a replacement that lacks a group.
- If the returned seeds hold a quorum of every old group, their cluster is not dead, and it displaces a replacement that lacks a group.

**Cost.** One field in a message between clusters, within frame version 7.

**Tests.** In `crates/node/tests/cluster/other_clusters.rs`: `test_join_addresses_that_return_to_a_dead_cluster_do_not_stop_its_replacement`, with the planted bugs `join-majority-ignores-age` and `stored-map-shows-no-tables`,
the four tests of `test_replaced_cluster_yields_to_`, and `test_replaced_cluster_without_tables_yields_to_a_replacement_without_leaders`.

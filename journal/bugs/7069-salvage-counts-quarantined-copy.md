# Bug 69: Salvage counted a quarantined copy towards a majority

**Found by** the independent test of operations. One current directory and an old `damaged-*` copy of another gave "every transaction is whole", with thousands of trades lost.

**Cause.** The copy has the replica ids of the node that went on running.

**Fix.** A `damaged-*` copy supplies keys and log entries, and never counts. Nothing is lost by that: a node that keeps its id also keeps its log, and counts by that.

The script that showed it can no longer cause its quarantine, since a hard link now costs only one file ([bug 53](7053-transient-error-discards-store.md)). With a damaged MANIFEST instead, the salvage reports no majority.

**Cost.** None.

**Tests.** `test_quarantined_copy_supplies_keys_and_counts_for_no_majority` in `crates/node/tests/cluster/salvage_reports.rs`, and the last process test of salvage.
That one had moved both `store` and `log` of an intact node and expected a majority, which is this bug. It now quarantines as a node does, and also salvages the copy alone.

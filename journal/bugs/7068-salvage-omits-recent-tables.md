# Bug 68: Salvage omitted recent tables

**Found by** the independent test of operations. With 1,000 tables, a salvage of all three directories lacked a table that was created a second before the stop, and called the result whole.

**Cause.** It took the tables from the nodes' own copies of the map, which are written up to a minute late, and dropped the items of unknown tables without a word.

**Fix.** It reads the map from the controller's replicas, and uses a node's copy only if that is newer or the controller's is damaged. Without an intact majority of the controller it warns. Leaves
of a table that is newer than the map stop it, unless `--allow-missing-ranges` is given.

The independent test of this fix found the same mistake one level down: a group that had lost its leaf records looked unused, and its table was copied empty. Such a group now counts as missing, and with that flag its items are copied
wherever no other group has a copy. It also found that a damaged first block of a file made every scan wait 30 s for a report; those scans now share 3 s.
Such a block still costs a salvage the keys before it in that directory.

**Cost.** None.

**Tests.** The first two and the last of `crates/node/tests/cluster/salvage_reports.rs`.

# Bug 147: salvage copied a table empty whose leaf records were lost

**Found by** the independent test of the fixes of storage. It exited with 0, because a group without leaf records looked unused.

**Fix.** Such a group counts as missing; see [bug 68](7068-salvage-omits-recent-tables.md).

**Test.** `test_salvage_names_a_group_whose_leaf_records_are_lost_and_copies_its_items` in `node/tests/cluster/salvage_reports.rs`.

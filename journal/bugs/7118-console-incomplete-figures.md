# Bug 118: the console listed splits that never happened, and left incomplete figures unmarked

**Found by** the independent test of the console in Chromium: 20 of 2,590 summaries missed a migrating leaf, which showed as a merge and then a split.

**Cause.** The groups answer at different times, so a leaf that moves can be in no answer or in two. A summary counted as complete if every group had answered.
Only two of the six totals were marked while a group was unavailable, and silent ranges were drawn as idle.

**Fix.** `tree_summary` has `is_complete`, which holds if the leaves tile the table: the XOR of their hashed bounds must equal that of the table's. That needs no memory for each leaf.
The page derives splits only from complete summaries, marks every total, and draws the ranges without a figure in grey. Labels of the heat map are now escaped like other keys.

**Tests.** `test_summary_is_complete_only_if_it_has_each_leaf_once` in `controller/tests/cluster/admin.rs`, and `test_lost_quorum_names_the_dead_nodes_and_marks_totals` in `tests/console/cluster.test.js`.

# Bug 224: a growing range made its nodes hot again and again

**Found by** `test_viral_key_and_new_table_spread_within_ten_seconds`, in which a node was hot until 10.5 s. Twelve seeds of that run took 4.5-10.5 s, and six seeds of commit 213604a 7.5-10 s, so the test had passed by a narrow margin.

**Cause.** A print of each plan showed nodes with one leaf of 300-500 writes/s, at three times the mean, for which no move was planned. Such a leaf is too large for any destination, and the planner asked for a split only
above the write limit of 500 ([entry 310](../decisions/310-leaves-too-large-to-move.md)). A growing load then passed the threshold of a hot node in the second or two until its parts had moved.

**Fix.** The planner asks earlier, by the mean load of the other nodes, and at most by a quarter of the limit. A lone leaf within its limits still stays whole on an idle cluster. The same twelve seeds now take 1.5-6.5 s.

**Cost.** A leaf between 375 and 500 writes/s can be split for a move, beside busy nodes.

**Tests.** The one above, unchanged, and `test_leaf_near_its_limit_is_split_for_a_move_beside_busy_nodes`.

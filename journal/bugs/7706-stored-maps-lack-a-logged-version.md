# After a crash, no node had the map that its groups required

**Found by** the independent test of clients.

**Symptom.** Seven nodes with 1,000 tables were killed 1 s after an index creation or a table deletion, and two members of the controller stayed down. None of 28 unrelated tables served until the controller had a quorum again.

**Cause.** A group logs the map's feed version and drop version at once, and serves under no older map. A node stores its map only every 4 ms for each of its records, so every stored map was older.

**Fix.** A change of either version is stored at once. Each write holds the whole map, so deleting 10,000 tables in that way would write gigabytes on every node. Only four such writes can therefore be ahead of the usual rate.

**Test.** `test_group_serves_without_the_controller_after_a_crash_that_follows_a_table_deletion`.

**Cost.** While tables or feeds are changed continuously, a node writes its map up to twice as often.

**What remains.** A crash of all nodes in a burst of more than four such changes, with no controller quorum afterwards, has the same effect. Storing only the change would close that, and needs a new record.

# After a crash, no node had the map that its groups required

**Found by** the independent test of clients.

**Symptom.** Seven nodes with 1,000 tables were killed 1 s after an index creation or a table deletion, and two members of the controller stayed down. None of 28 unrelated tables served until the controller had a quorum again.

**Cause.** A group logs the map's feed version and drop version at once, and serves under no older map. A node stores its map only every 4 ms for each of its records, so every stored map was older.

**Fix.** A change of either version is stored at once. Each write holds the whole map, so deleting 10,000 tables in that way would write gigabytes on every node. Only four such writes can therefore be ahead of the usual rate.

**Test.** `test_group_serves_without_the_controller_after_a_crash_that_follows_a_table_deletion`.

**Cost.** While tables or feeds are changed continuously, a node writes its map up to twice as often.

**Bursts.** A crash of all nodes in a burst of more than four such changes had the same effect. From format version 10 on, a node that may not write its whole map stores the changes since its last whole write, in a second record.
A start applies that record only if the stored map has exactly the version and the epoch on which it builds, so an obsolete one is ignored and is never deleted. With over 256 changed records, the whole map is written instead.
A change thus costs at most 256 records, and a 256th of the map. Until an upgrade from 0.2.0 is finalized, only the four early writes apply.

`test_group_serves_without_the_controller_after_a_crash_that_follows_many_table_deletions` failed without that record. `test_changes_apply_only_to_the_copy_at_their_base_position` checks obsolete ones.

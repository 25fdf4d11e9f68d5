# Bug 230: A leader whose reads of table files hung never handed off

**Found by** the independent test of the core. With those reads blocked on one node of three, its groups' cold reads failed after 5 s for as long as the fault lasted.

**Cause.** A node judged its disk only by the syncs of its log. Cold reads wait on other threads, so it went on sending heartbeats and syncing.

**Fix.** A node also counts the ticks in which prefetches are pending and none finishes, for point reads and scans separately, since each has its own threads.
After two election timeouts it hands off and declines leadership, as with a slow log. The age of the oldest read would also count a long queue, and move leaders under overload.

If only some reads hang, each blocks one thread and fails its batch. The node hands off once all threads of that kind are blocked, which are at most six, or no other read finishes for 2 s.

**Cost.** A leader also hands off if its only scan takes over 2 s, or if its prefetch threads get no processor for that long.

**Tests.** `test_leader_hands_off_while_its_point_reads_or_its_scans_hang` and the two after it in `crates/replica/tests/cluster/member_health.rs`.

# Bug 28: the controller stays on a degraded node, and stepped clocks are trusted

**Found** in entries 050, 351 and 401.

**The controller: fixed, except on large clusters.** On 1,000 nodes, each handoff made the next leader look slow, so the controller handed off nowhere. That effect needs the connections of many nodes, and does not slow a disk.
The controller now leaves a degraded node in a cluster of up to 32 processes, and a slow disk in any. On a larger cluster it stays on a slow CPU or network until its replica moves, after 5 minutes; no data request waits for it.
The cost is one election of the controller for each degradation. The test is `test_controller_leaves_a_degraded_node` in `node/tests/cluster/degraded_nodes.rs`.
`test_controller_of_a_large_cluster_leaves_a_slow_cpu` in `replica/tests/cluster/member_health.rs` is expected to fail.

**A stepped monotonic clock: already fixed** in 6abf255. A peer's baseline rises at once to the least transit time of 2 s and 16 frames, so frames are delayed for that long and no longer for tens of seconds.
The test is `test_clock_that_stood_still_causes_no_lasting_flush_delay` in `network/src/batching.rs`. A step the other way lowers the baseline at the next frame.

**The hybrid clock: not a bug.** It must adopt any later time, because a timestamp has to exceed every one that its node has seen. It only orders events, nothing expires by it, and it keeps 292 years of range after any reading.

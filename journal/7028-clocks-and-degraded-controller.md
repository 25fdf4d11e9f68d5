# Bug 28: the controller stays on a degraded node, and stepped clocks are trusted

**Found** in entries 050, 351 and 401.

**Cause.** Each handoff of the controller made its next leader look slow, so it no longer hands off. A stepped monotonic clock looks like a queue to its peers, and the hybrid clock adopts any later time.

**Open;** no fix was tried. `test_controller_leaves_a_degraded_node` in `node/tests/cluster/known_issues.rs` is expected to fail. The two clocks have no test.

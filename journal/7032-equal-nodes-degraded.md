# Bug 32: equal machines are reported as degraded

**Found** in entry 501, and shown by the independent test of operations. It still shows: two of seven nodes that each pause for 60 ms about every 3 s.

**Cause.** A node is judged by its last few windows, and random pauses fall into most of them now and then.

**Open;** no fix was tried. `test_equal_nodes_that_pause_at_random_are_not_degraded` in `node/src/slowness/tests.rs` is expected to fail.

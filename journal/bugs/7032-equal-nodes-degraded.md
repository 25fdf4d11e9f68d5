# Bug 32: equal machines are reported as degraded

**Found** in entry 501, and shown by the independent test of operations. It showed on two of seven nodes that each pause for 60 ms about every 3 s.

**Cause.** A node is judged by its last few windows, and random pauses fall into most of them now and then. Its peers were judged by the same eight windows, in which they had been lucky.

**Fix.** A node remembers 64 windows. A delay that the median node has had twice among them makes an outlier only if it lasts for 11 of 12 windows.

**What remains.** In the first seconds of such noise, no peer has shown it twice. A node with four pauses then has the same measurements as one that has become slow, which must be found within 7 s.
Of 100 runs of 10 minutes with seven nodes that each pause in a half, a third, a fifth or a tenth of the windows, 1, 12, 20 and 13 degraded a node, each within the first 30 s. With three nodes, 1-6 did, and one of those later.

**Cost.** For a minute after a delay of most nodes, a node that has up to twice that delay is found after 11 s instead of 4, and not at all if it has it only in some seconds.

**Tests.** In `node/src/slowness/tests.rs`: `test_equal_nodes_that_pause_at_random_are_not_degraded` and `test_node_that_stays_slow_after_a_stall_of_all_nodes_is_degraded`.
`test_equal_nodes_that_begin_to_pause_at_random_are_not_degraded` is expected to fail.

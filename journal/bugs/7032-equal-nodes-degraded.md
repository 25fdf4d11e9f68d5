# Bug 32: equal machines are reported as degraded

**Found** in entry 501, and shown by the independent test of operations. It showed on two of seven nodes that each pause for 60 ms about every 3 s.

**Cause.** A node is judged by its last few windows, and random pauses fall into most of them now and then. Its peers were judged by the same eight windows, in which they had been lucky.

**Fix.** A node remembers 64 windows. A delay that the median node has had twice among them makes an outlier only if it lasts for 11 of 12 windows.

In the first seconds of such noise, no peer has shown it twice. So a delay now also counts as common if the median node has had it once in the last eight windows. The report's format is unchanged.
The table counts the runs in which a node was degraded, of 1,000 runs of the first minute in the unit tests' mesh.

| Each node pauses in | Half of the windows | A third | A fifth | A tenth |
| --- | --- | --- | --- | --- |
| Seven nodes, before and after | 36, 0 | 146, 2 | 216, 14 | 129, 50 |
| Three nodes, before and after | 16, 0 | 58, 4 | 58, 10 | 40, 19 |

**What remains.** With rare pauses, one node can have four before most of its peers have had one. It then has the same measurements as a node that has become slow, which must be found within 7 s.

**Cost.** For a minute after a delay of most nodes, a node that has up to twice that delay is found after 11 s instead of 4, and not at all if it has it only in some seconds.
A node that becomes slow right after a single such delay is found after 10 s instead of 5.

**Tests.** In `node/src/slowness/tests.rs`: `test_equal_nodes_that_pause_at_random_are_not_degraded` and `test_node_that_stays_slow_after_a_stall_of_all_nodes_is_degraded`.
`test_equal_nodes_that_begin_to_pause_at_random_are_not_degraded` and `test_node_that_becomes_slow_at_a_single_stall_of_all_nodes_is_degraded` cover the second rule.
`test_equal_nodes_that_begin_to_pause_rarely_are_not_degraded` is expected to fail.

# Bug 42: six tests were loosened after a failure

**Found by** a reading of the history. An independent review judged the present form of each, by reading.

| Commit | Verdict | State |
| --- | --- | --- |
| 6e3dd66 | The test was wrong, and its replacement is as strict | Done |
| d9a34e5 | No assertion was weakened | Done |
| fc54f6b | Weaker: the product gave up a case, a pause of 100 ms beside cold reads | That case is back as `test_pausing_node_is_degraded_although_all_nodes_have_many_cold_reads`, which is expected to fail (bug 132) |
| 64657fd | The bound of 20 MB of repaired bytes is not derived | A variant without load requires under 5 MB. Both now repair 540 KB, the size of the damaged items |
| 1b6df22 | Too weak: one good sample in about 15 runs passes | Restored: one run of 30 s must be spread in ten consecutive samples. Six runs on a busy machine were, from the third second to their end. |
| 6545f4a | A report counts twice the earlier failure rate as recovered | Restored: it requires 0.1% again, and says when there is no healthy baseline (`test_failures_before_the_fault_do_not_count_as_recovered`) |

The thirty tests that went with the old flow control have not been reviewed.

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

## The tests of the old flow control

Commits 12cfcb8, 4fcd194 and 5a6b74d removed or renamed 38 tests. An independent review read each. Ten tested mechanisms that are gone: limits by latency, pacing and polling.
Twenty-four have a successor or are back. Four checked behaviour that nothing checked any more, and the product still had it:

| Behaviour | Test now |
| --- | --- |
| An overloaded gateway serves retries first, and refuses what has waited for 1 s | `test_busy_gateway_starts_retries_first_and_refuses_after_one_second`, `test_try_number_of_a_read_reaches_the_backend` |
| A retried write has priority | `test_retried_write_starts_before_waiting_first_tries` |
| No recovery waits behind requests | `test_recovery_does_not_wait_behind_requests` |
| Distance adds no wait in the gateway | `test_distant_leader_leaves_no_request_waiting_in_the_gateway` |

**A later independent review** read the test files that have lost lines since 40d8802, and found seven weaker checks. Six are checked again: a restore's failure for an omitted table, the addresses of the node tests' frames,
the repaired bytes until the end of a damage test, the read lock's timeout, a proxy's first 502, and the random simulator's detection of `backup-trusts-slow-clock`.
The seventh required over 80% of a cache after its first tick of shrinking, but writes now fill only 75%, since the probation queue is larger. The test bounds that tick's evictions at 5% instead, where the old limit allowed 14%.
A second review found two of them still weaker than at 40d8802: the omitted table has a unit test, and not one of the command's exit status, and the repaired bytes are bounded from the last round of damage, not in total. The read lock's bound is 260 ms, for today's default of 250 ms.

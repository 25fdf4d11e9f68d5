# 886: A review of the tests that changed after af61ea65

**Problem.** A test that changes together with its code can stop detecting what it was written for. This review read the changes of existing tests up to 094e9340, except those of [882](882-repair-of-weakened-tests.md) and bug 470. It ran none of them.

| Test | Change | Verdict |
| --- | --- | --- |
| `test_last_machine_of_a_zone_gets_only_the_replicas_that_fit` | The items may be 33 to 77% of the volume, and not 33 to 42%. | Weaker. The amplification is now measured, so 42% is no longer the rule, but the range admits every factor from 1.1 to 2. The check of 15% free space in each second is unchanged. |
| `test_follower_recovers_after_the_loss_of_any_one_spill_file` | A new leader reads the files, and the test ends with a write in place of `verify_groups`. | It reaches its bug, but no longer compared the replicas. That comparison has been restored. |
| The 20 tests of the API's scanner for time to live | Deleted with that scanner, and replaced by 16 tests of the leaders. | Clocks, stale maps, renewals, elections and growing leaves are covered again. No test of the leaders pauses expiry for saturated storage. The wait of UpdateTimeToLive and the end of a permit are now tested only separately; [883](883-independent-test-of-indexes.md) checked them together on real processes. |
| The simulator's reader of consistent index pages | A page has 24 KB, and not 1 MB. | It skips a range that does not fit in one page, so it can check fewer reads. |
| `test_group_serves_after_a_reboot_while_a_peer_is_down` | It was expected to fail with a power loss, and passes with a clean stop. | A different case. The power loss has its own test, which needs `trust-disk`. |
| The timeout of the simulator's inspection phase | It grows by the time that the largest migrating group needs at a quarter of its rate ([868](868-slow-migrations-in-the-simulator.md)). | The old limit was wrong, and a stuck migration still fails. It is looser in time: the seed that needed 143 s now gets about 730 s. |
| The test of the time in the report of a recovered group | Its assertion and its planted bug went with that time. | The rest checks that uncommitted writes are kept. |
| The simulator's archive | A marker may be written again with the same content. | Slightly weaker, as the renewal of markers requires. |
| Three tests of the snapshot's schedule, and one of the hash shares of expiry | Deleted with their code. | One test of the budget replaces the first three. |
| Tests that expected indexes to be refused, the silent endpoint of the benchmark, overlapping exports, the planner's disks, and the tests of damage and compaction | New messages, flags and constructors, or a loop over both engines. | As strict as before, or stricter. |

The simulator has new faults and runs the native store, so each fixed seed, including the regression seeds, now runs another schedule than the one in which it found its bug.

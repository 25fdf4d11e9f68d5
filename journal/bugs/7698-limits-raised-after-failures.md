# Limits that were raised after failures, and tests that could not fail

**Found by** an independent reading of the journal. This entry is from reading too, and changes no test.

| Finding | State |
| --- | --- |
| The load test's verifier waited 51 s in place of 6 s. | Repaired. The server refuses a delayed write, and the load test no longer passes `--max-network-delay` ([bug 490](7490-abandoned-request-arrives-late.md)). The run that had failed has not been repeated on separate machines. |
| Two tests of the store could not fail. | Repaired. Each now fails with a planted bug ([entry 970](../decisions/970-tests-that-lost-lines.md#repairs)). |
| A fill may make no progress for 240 s in place of 30 s. | Not repaired. `FILL_STALL_SECONDS` is still 240, because a slow group can refuse batches for over a minute ([entry 950](../decisions/950-density-on-the-native-store.md)). |
| The simulator's last phase gave one seed about 730 s in place of 120 s. | Not repaired. The old limit was below the 150 s that the seed's migration rate requires, but the new one is five times that ([entry 886](../decisions/886-review-of-changed-tests.md)). |
| The test of lost tables repeats its set-up if all nodes lose the same key. | Unchanged. The case that it avoids is [bug 24](7024-damaged-index-discards-store.md), which has tests of its own. |
| The scrubber's test starts again if a leaf has moved. | Unchanged. It repeats only if the tree shows that move ([entry 771](../decisions/771-live-copies-in-the-scrubber-test.md)). |

**There is no expected failure,** because the remaining faults are limits of tests. A test of them would only assert the value of a constant.

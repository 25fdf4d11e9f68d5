# Limits that were raised after failures, and tests that could not fail

**Found by** an independent reading of the journal. A second independent review examined the two limits that were left, and changed neither.

| Finding | State |
| --- | --- |
| The load test's verifier waited 51 s in place of 6 s. | Repaired. The server refuses a delayed write, and the load test no longer passes `--max-network-delay` ([bug 490](7490-abandoned-request-arrives-late.md)). The run that had failed has not been repeated on separate machines. |
| Two tests of the store could not fail. | Repaired. Each now fails with a planted bug ([entry 970](../decisions/970-tests-that-lost-lines.md#repairs)). |
| A fill may make no progress for 240 s in place of 30 s. | Accepted. It is the timeout of one try, and decides no result ([below](#the-fill)). |
| The simulator's last phase gave one seed about 730 s in place of 120 s. | Accepted. The product may take four times the 150 s that the seed's migration rate requires ([below](#the-simulators-last-phase)). |
| The test of lost tables repeats its set-up if all nodes lose the same key. | Unchanged. The case that it avoids is [bug 24](7024-damaged-index-discards-store.md), which has tests of its own. |
| The scrubber's test starts again if a leaf has moved. | Unchanged. It repeats only if the tree shows that move ([entry 771](../decisions/771-live-copies-in-the-scrubber-test.md)). |

## The fill

When `FILL_STALL_SECONDS` expires, the generator ends, and `_complete_share` in `scripts/fleet/coordination.py` starts it again. The load test fails only once a share has kept failing for `--stall-timeout`, which is 900 s.
So 30 s never failed a stalled fill: it restarted it, from its oldest unacknowledged batch. In [entry 950](../decisions/950-density-on-the-native-store.md), that sent one generator back to 13% of its share, and a group refused writes for over a minute.
The value must exceed such a refusal, whose length no run has bounded, and stay below the 300 s after which another machine takes over. The cost is that a fill which is stuck for good is reported some minutes later. This verdict is from reading.

## The simulator's last phase

Its timeout is 120 s plus four times the time that the largest migrating group needs at the migration rate. The four is no slack: it is the `SLOWDOWN_FACTOR` by which `crates/partition/src/migration/pacer.rs` may slow a copy.
A group of 519 KB at 3.4 KB/s may therefore take about 610 s. The seed of [entry 868](../decisions/868-slow-migrations-in-the-simulator.md) needed only 143 s, but a smaller factor would fail correct runs.

Seeds 0 to 149 were measured at commit 3311b22d, and all passed. In 134 of them the timeout was the original 120 s, and the longest one was 349 s. The slowest phase took 30 s, and none used over 11% of its timeout.
That margin does not justify a lower limit, because the test runs up to 2,000 seeds whose schedules change with every commit, and one seed has already exceeded 120 s. A migration that never ends still fails.

**There is no expected failure,** because no fault remains open.

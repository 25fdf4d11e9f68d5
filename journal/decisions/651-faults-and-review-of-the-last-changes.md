# Faults on separate machines, and a review of the last changes

**Result.** At commit b3d0771, P1 to P12 held and every criterion was met, in one run of 345 s. The run before it, at cb689f6, had violated P12: four of five restores ended with an error. Commit 3ffe6c9 fixed that.
A model that wrote none of the code ran the plan, judged the records and did the review.

## Set-up

The machines, load, seed, faults and criteria are those of entry [501](501-faults-on-separate-machines-fifth-version.md), with the rewritten scripts of entry [650](650-the-remaining-promises.md). They also require that every fault is injected.
A node now refuses `--memory 128MB`, so the gateway and the server that restarts with one shard got 256MB, which gives the same buffers as 128MB did. The other servers kept their settings, which now give
smaller buffers: 80 MB instead of 160 with two shards, and 160 instead of 240 with three. The median machine was 74-77% busy near the end. Both runs had the same plan.

## Verdicts

The checker judged 111,064 calls at cb689f6, and 110,522 at b3d0771. [guarantees.md](../../docs/reference/guarantees.md) has the conditions of each promise.

| | Promise | cb689f6 | b3d0771 | Evidence at b3d0771 |
| --- | --- | --- | --- | --- |
| P1 | Acknowledged writes survive | Held | Held | 43,293 writes |
| P2 | Reads are current | Held | Held | 368,341 items in five kinds of read |
| P3 | Transactions are atomic and strictly serializable | Held | Held | 17,038 transactions; 147,189 real-time edges between clients |
| P4 | Conditions are atomic | Held | Held | 3,756 applied and 3,733 failed conditions; 20,582 balances |
| P5 | A refusal applies nothing | Held | Held | 4,971 refused writes |
| P6 | In-doubt transactions are resolved within 30 s | Held | Held | 312 read back after a timeout or a 500; longest intent 13.8 s |
| P7 | A timed-out write does not apply after a read | Held | Held | 577 keys after a timeout or a 500, of which 21 had applied |
| P8 | A retry applies at most once | Held | Held | 1,982 applied writes retried after an unknown outcome |
| P9 | A token applies at most once | Held | Held | 2,670 applied transactions sent in two calls |
| P10 | Pages are ordered and have no duplicates | Held | Held | 10,504 Query and 83 Scan calls |
| P11 | Replicas are equal | Held | Held | The final comparison |
| P12 | A restore gives a serializable state of its second | **Failed** | Held | Five restores with 154,913 writes. Second 123 was in a gap, so the two nearest were restored. |

In both runs, `purlane` verified, the probe and time to live passed, and no server panicked or exited by itself. Replication was full within 70 and 77 s of the destruction.

## The fault in restores

The error was `the archived change with sequence=... does not give its result`. Since fb8a673, a sort task drops a key's changes that precede a restored put or delete, but only those in its own run.
If an update and a later put are in one run, and an update between them is in another, the replay applies that second update without the first, and its checksum fails.

The saved archive gave the same four errors on one node. With a replay that starts at each key's last restored put or delete, all five restores succeeded, and the checker accepted their 157,215 writes.

## Other findings

- **The first run injected only one of the two simultaneous losses of stores.** That step waits 12 s for full replication. Replicas were moving back to the disk that had been full until about 21 s after it was freed, so one server's wait timed out. Nothing was changed for that, and the second run injected both.
- **Healthy servers are still called degraded.** All seven were, for their `cpu`, in about 20 episodes or more of each run, despite 9a2adcc. Whether the virtual machines really stalled was not measured.
- `purlane` had 737-1,170 failed calls for each client, against 350-419 in entry 501. Its concurrency there was not recorded, so the two may not be comparable.
- The two power losses of all servers each left 11-16 s that cannot be restored. `coppice status` now lists both gaps.

## Review of bd1c53c to b3d0771

Reading found no safety fault.

| Commit | Finding |
| --- | --- |
| aaef826 probes the link to a silent leader | None. The first round is a direct probe, and a repeated report does not restart the rounds. |
| 128b23a forgets a stopped clock | **It also forgets a real standing queue.** In a unit test with 1,000 frames a second, a steady delay of 290-310 ms was reported as saturation for 3.2 s, and for 23 s before the commit. Such reports need nine nodes, so this plan cannot show the effect. |
| ed6051b lets up to 16 requests wait 2 s | The count covers all queues of a router, so 17 requests for a dead group shorten the wait for every group to 1 s. The refusal is retryable. |
| cb689f6 forwards a removal | None. It forwards only an operator's removals, within one cluster. The receiver stores its map once for each, until it is registered. |
| 1878d7f and b3d0771 keep a queue that varies | They fix 128b23a in part. A delay of 260-340 ms stays reported, but one of 275-325 ms is reported for only 2.7 s. |
| b4ae835 reserves credits; 3ffe6c9 fixes the replay | None |

## Review of the tests that changed since 40d8802

| Test | Change | As strict? |
| --- | --- | --- |
| `test_gateway_of_a_hot_leader_keeps_serving_its_clients` | Its delay was twice the target. In 8aa0153 it stayed at 60 ms, below the new target of 75 ms. | **No.** At twice the target, the gateway had 4 credits instead of 64. b4ae835 fixed that and restored the test. |
| `test_standing_queue_is_not_mistaken_for_a_stopped_clock` | b3d0771 widened its delays to 200-400 ms | **Not at that commit:** it also passes without the rule. Requiring a delay above 150 ms after 5 s of queueing passes only with the rule. |
| `test_goodput_holds_at_five_times_the_capacity` | The limit of the delay rose from 60 to 150 ms | Relative to the target, yes; the required rate is the same |
| The other times in `flow.rs` | They follow the target, the pause and the wait of 1 s | Yes. The standing backlog is now 50% of the wait, and was 45%. |
| `test_failed_probe_decides_nothing` | 16 s instead of 6 | Yes: 1 s past the step's timeout. Two such timeouts now take all 30 s of P6. |
| Two tests of slowness | Timers are late by 25 and 15 ms, instead of 12 and 7 | Relative to the threshold, which rose from 8 to 18 ms, yes |
| `test_read_lock_delays_writer_until_validation_or_timeout` | 260 ms instead of 60 | Yes: 10 ms past the lock's timeout. |
| `--memory` in `tests/promises/nodes.py` | 256MB and 368MB instead of 128MB and 256MB | Yes. The buffers stay at 80 and 160 MB. |

## Limits

Those of entry 501 apply. The last faults came up to 3 s later than planned.

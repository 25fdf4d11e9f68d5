# Bug 19: a viral key did not spread on 1,000 machines

**Found by** the run on 1,000 machines, in which 23% of the requests failed. After [entry 640](../decisions/640-spreading-a-viral-range.md), 5-11% of such writes still failed after 20 s on 1,000 simulated nodes.

**Cause.** A temporary patch printed every plan, migration step, election and refusal of the new table's run. Three groups had over nine tenths of the late failures.

1. The least windows of 1,000 gateways are about 1.3 s of a leader's work, and a gateway paused for at most 0.5 s. A hot leader thus stayed saturated, each step of a migration took a second, and some leaders lost an election.
2. About 4 s after such an election, the placement's preferred leader took the group back. That aborted the migrations which had just begun and reset the measured load, twice in the run.
3. A suspension refuses its requests every 2 s. Each came back in a frame of its own, which saturated the suspended leader again. This one was inferred from the times of the steps.

**Fix.** Each change but the last applies only beyond 64 gateways.

- A pause can last 2 s while requests wait for the group.
- A new request respects the pause, if the leader is over its target delay and the gateway's calls to it overlapped.
- A suspension's refusal starts a pause, and retries leave together at its end.
- A suspended leader does not hand over for the placement's preference, for at most 5 s.

Only the timing of requests and of optional transfers changes.

**Result.** The table has single runs of entry 640's commands. The changes were not measured apart, and none has run on real machines.

| Share of the writes that failed, on 1,000 simulated nodes | Second 12 | 16 | 20 | Elections during the load |
| --- | --- | --- | --- | --- |
| New table, before | 46% | 20% | 11% | 16 |
| New table, after | 9% | 0.2% | 0.1% | 3 |
| Viral key, before (entry 640) | 22% | 8% | 9% | Not counted |
| Viral key, after | 2.2% | Under 0.01% | 0 | 3 |

The new table's rate keeps the median node 90% busy once it has spread. Its failures were at 0.004% in second 24, when the run ended. In a second run, on a later commit, under 0.01% failed in second 20.

**Cost.** On a large cluster, the requests for an overloaded group can wait 2 s where they waited 0.5 s, so the first seconds of its recovery can refuse more. In three seeds of cold tables on 256 nodes, 1,323, 321 and 180 requests/s failed
in the first 5 s, against 2,423, 279 and 196.

**Tests.** `test_thousand_gateways_pause_for_over_a_second_only_if_requests_wait`, `test_new_request_pauses_only_after_overlapping_calls_to_an_overloaded_leader`,
`test_requests_that_a_suspension_refused_return_together_after_a_pause` and `test_deferral_delays_only_the_transfer_to_the_preferred_leader`. The run on 1,000 nodes takes 15 minutes and is not in the suite.

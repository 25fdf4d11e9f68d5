# Four seeds of the campaign for the third version

Seeds 0..3000 had passed after each change. The first campaigns over all 10,000 failed four more, all for lack of progress, and none with a wrong answer.
No limit, workload or seed of the simulator changed. Seeds 0..10000 are clean at 8af3fa2.

| Seed | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 2823 | A contended transaction was refused without any fault | A few slow calls for one item halved a gateway's limit for the group to one call, which a commit then held. A limit of one is meant for a thousand gateways. | At least 16 calls on up to 32 nodes (427b432) | `few-calls-close-a-group` |
| 4686 | A repair took over 60 s | While the receiver paused a snapshot, the changes stayed in the leader's log. The log was trimmed, and the transfer started again, over a hundred times. | The leader collects the changed keys in every turn (81c0bc8) | `paused-snapshot-needs-the-log` |
| 4843, 5637 | Migrations went on for over 120 s after the traffic | Entry 240 let idle leaves merge that used to be stuck, so some fifty migrations followed each other. Each read all of its group's retry records in the smallest steps. | Full-size steps while the group takes no write (8af3fa2); the phase then took 18 and 27 s | Only the seeds, since nothing but time distinguishes the versions |

## Wrong guesses

- That 4686 was a livelock of prefetch windows. With 43 migrations and 32 windows, each did evict another's unused window, and that is fixed too
  (`scans-evict-unused-windows`). But the seed still failed.
- That 4843 was the destination's `Busy` for each prefetch of retry records (entry 270), which cost 100 ms each. Without it both seeds passed, and
  4843 failed again after the next change. That prefetch stays removed, so the core threads' reads of 0.7 MB/s in entry 270 apply, not 0.4.
  Only printing each migration's range showed a finite series and no loop.

A leaf can still migrate twice on its way to a merge, because it follows a neighbour that then moves too.

## Planted bugs

At 8af3fa2, 62 of 63 were caught. `item-wait-counts-as-congestion` survived 3,000 seeds, probably because the simulator's bursts stay below the new
limit of 16 calls. So the simulator no longer covers that rule. `item-wait-not-discounted` removes the same rule and was caught by its test, so the first entry is deleted.

## A process test that failed on two cores

`make test` at 8af3fa2 passed on 32 cores. Confined to two, with its builds done beforehand, `cargo test` took about 7 minutes, and
**`test_rolling_restart_causes_no_client_error` failed**: five tries of its eight clients got a `ThrottlingException` for too many requests in flight. That is
retryable, but the test allows none, and it ended before it compared the balances. The later steps of `make test` did not run. The test was not rerun there, and the cause is not fixed.

The guess: a gateway's limit for a slow group also counts the commits that no client waits for, which entry 211 made more numerous, so eight clients can
reach the 16 calls of seed 2823's fix. If so, that fix only raised the threshold, and the limit should count clients' calls alone. Entry 300 confirms the guess, and shows why that remedy is wrong.

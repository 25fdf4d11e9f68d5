# The promises around the fifth group of fixes

Independent tests recorded clients' requests while nodes were killed, paused, cut off, or restarted on old or empty disks, as in [683](683-promises-around-the-fourth-fixes.md). Each seed ran once.

| Commit | Runs | Faults | Valid histories | Invalid | Matching restores |
| --- | --- | --- | --- | --- | --- |
| 9cb84306 | 9 | 567 | 2,930 | 0 | 8 |
| 89912a58 | 5 | 311 | 1,183 | 0 | 12 |
| 906b11a8 | 5 | 292 | 1,181 | 0 | 12 |

After the last fix, 858333a3, three more runs with 205 faults had no violation.

| Promises | Verdict |
| --- | --- |
| P1-P12, B1-B9, C9, C10; from 89912a58 on also K7, O8 and O10 | Held |
| A2, A3 | Broken by directed tests (bug 305) |
| Power loss, damaged and full disks, and most promises of scale, latency, security, formats and resources | Not judged |

One run at 9cb84306 failed its harness's limit of 60 s for full replication, with 119 s and 81 s, at a load average of 33. The pacing of snapshots is the likely cause, but it was not isolated.

## Failures of the project's own fault tests

| Commit | Failure | Outcome |
| --- | --- | --- |
| c1348922 | The simulator's seed 1330: a gateway refused a read three times within 0.1 ms | Not changed; see below |
| 89912a58 | `tests/promises`: a restore was disputed after a kill of all nodes | A regression of the fix of [bug 246](../bugs/7246-fast-clock-in-a-partition.md) |
| 906b11a8 | Seed 1221: two owners of a key | [Bug 306](../bugs/7306-inspection-creates-a-purged-root.md) |

In seed 1330, a link had been cut 1.8 s earlier, and its relay was chosen 0.7 s later (known issue 132). Meanwhile 28 calls to a group behind that link, nearly all prepares and releases, held that group's share of the seed's 128 KB of gateway memory.
They ended once the relay existed, and in an experiment with 500 ms between the reads the seed passed. The refusal is the documented one for overload, so neither the product nor the test changed.
Later commits give that seed another schedule, and pass it. The check has no backoff, so it can fail like this again, as seed 8749 did.

# The promises around the fourth group of fixes

Independent tests recorded clients' requests under overlapping faults, as in [682](682-promises-after-the-third-fixes.md), on 3-7 data nodes and a gateway.

## Before the fixes of bugs 276-283

At 3e908da3, 18 of 21 runs completed, with 1,960,895 attempts. All 3,670 histories were valid, and 86 restores matched. Another 19 were refused: 5 for a reported gap, and 14 before the first scan had ended.
The faults included 330 restarts, 131 pauses, 248 blocked links, 12 emptied and 11 rolled-back disks, 34 drains and 22 clock steps.

| Promises | Verdict |
| --- | --- |
| P1-P11, B1-B8, B10-B14, A4, C3, C4, C9, C10, K4, K7 | Held |
| P12, and B9 for a restore | Broken by a directed test (bug 281) |
| Power loss, damaged and full disks, B15, and most promises of availability, operations, security, formats and resources | Not judged |

One of the other three runs exceeded its harness's 60 s for health while groups were still moving, and none was under-replicated. The last eight runs therefore accepted moving groups, and allowed 120 s. One run was stopped for that change, and one could not bind its port.

Directed tests of the operator's tools broke P1 and P2 on that build with a copied cluster and a rollback (bugs 278 and 279). They found no regression in the last fix of bug 237, with 189 matching restores.

## After them

At a63bba25, 12 runs had 1,051,250 attempts and 614 drawn faults, which also emptied and rolled back gateways. All 2,254 histories were strictly serializable, and 106 restores matched. The checker rejected 99 of 100 planted stale reads, and called the other inconclusive.

| Promises | Verdict |
| --- | --- |
| P1-P12, B1-B9, A1, A4, A9, C3-C6, C8-C10, K4, O3, O10 | Held. The oldest intent lived 10.7 s. |
| K1 | Broken by 14 reported gaps of 1-14 s around overlapping faults. One was traced, to known issue 236. |
| Power loss, and the other promises | Not judged, or only in part |

One run failed a check of its harness, which restored a second that was only 6.4 s old. That second matched when it was restored later.

Two more records followed the later fixes. P1-P12 and B1-B9 held in both.

| Commit | Runs | Attempts | Valid histories | Matching restores | Other checks |
| --- | --- | --- | --- | --- | --- |
| f3cfa156 | 6 | 758,251 | All 1,577 | 36 | One repair took 93 s after a canceled drain, for an unknown reason. |
| 7bb18776, after the last fix | 7, on 3-10 data nodes | 466,146 | All 924 | 16 | One run failed because its harness restored a second before the end of the first scan. Retries and tokens were at most 2 minutes old. |

Bug 286 did not reproduce on ten real processes, so only the simulator shows its fix.

# 973: The promises of 0.2.0 under load and faults

**Problem.** The engine, snapshots, the peer connections and the controller's group had all changed since the last independent check of the [guarantees](../../docs/reference/guarantees.md).

**Method.** Clients recorded every attempt and response against a development build of 2f9a6b4e: four data nodes and a gateway, as separate processes on one busy machine. A checker that shares no code with the product searched for a strictly serializable order. It rejects 16 planted violations.
Before the faults, a further client stored 440 MB in a table with an index. It then overwrote and read those items, and read all 11,000 at the end. Nodes started with 256 MB of memory, and got 256 MB for each shard when a fault changed their shard count.
After each burst of faults, the cluster had to be fully replicated within 60 s.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Setup | Seed 61, proxies between the nodes, a backup | Seed 64, direct I/O, a cluster key | Run 2 with `--trust-clock` |
| Faults besides kills, pauses, reboots, drains, empty and old disks, and new shard counts | Partitions, and delayed and reset connections | Steps of wall clocks | The same |
| Faults, and how many at once | 59, two | 65, three | 57, three |
| Events in the checked histories | 51,504 | 45,464 | 49,109 |
| Splits; migrations | 354; 1,851 | 409; 2,226 | 342; 2,078 |
| Longest wait for full replication | 44 s | 31 s | 37 s |
| Oldest transaction in doubt | 5.8 s | 9.7 s | 5.3 s |
| Result | Passed | **Failed:** no expired item was deleted. All other checks passed. | Passed |

**Run 2's setup was wrong.** A node with a cluster key does not [trust an unsynchronized clock](731-synchronized-clocks.md), and the machine has no time service. The nodes logged that.
Three nodes without any fault showed the same: an expired item stayed for 40 s, `coppice status` named the clocks, and the item was deleted 2 s after a restart with `--trust-clock`. Run 3 changed only that flag.

The wait of 44 s followed a change from one shard to three, after which the node received eight snapshots.

## Verdicts

| Promise | Evidence | Verdict |
| --- | --- | --- |
| An acknowledged write survives, and later reads see it (P1, P2) | All histories, and the large table | Holds |
| Transactions are atomic, their reads see one point in time, and conditions are atomic (P3, P4) | All histories, and 38,235 committed trades of 2 to 40 items, each with a receipt | Holds |
| A refusal applies nothing, and a read reveals an unknown outcome (P5, P7) | 2,553 refused trades have no receipt. Of 366 with an unknown outcome, 64 applied. | Holds since the fix of [bug 500](../bugs/7500-socket-of-unknown-age-accepts-an-expired-write.md) |
| Transactions in doubt are resolved within 30 s (P6) | The nodes' metric of the oldest intent | Holds |
| Retries and tokens apply once (P8, P9) | Over 5,000 retried writes and 2,000 repeated tokens in each of runs 1 and 3 | Holds. No repetition was later than 5 minutes, so a token's 10 minutes were not reached. |
| Pages (P10) | About 500 paged reads and 500 ranges in each of those runs | Holds |
| Replicas are equal and are repaired (P11) | `check-replicas` after each run. [Entry 971](971-independent-test-of-the-native-store.md) has the damaged disks. | Holds |
| A restore is one serializable state (P12) | Three restores of the trades of run 1. Three other times were refused, correctly, as before the backup's first restorable second. | Holds |
| Indexes (P13 to P15) | About 3,400 consistent queries in the three runs. A separate run had 11 kinds of fault, 11 backfills, 1,776 snapshot pages, 8 restores and a salvage. | Holds |
| Streams (P16 to P18) | A separate run of 43,000 records with an archive. [Entry 972](972-independent-test-of-streams-and-upgrades.md) tested trimming on earlier commits. | Holds since the fix of [bug 501](../bugs/7501-child-shard-expires-beside-its-parent.md) |

## Earlier runs

| Change | Test | Result |
| --- | --- | --- |
| [Trunks](930-trunks.md) | The checker beside an overload, and with partitions on a binary whose threshold was lowered from 5,000 to 500 | Both passed, with 12,015 and 643,863 frames through trunks. |
| [Five replicas of the controller](943-five-replicas-of-the-controller.md) | Ten nodes upgraded from 7d50ad21, with 10 faults of the controller's members while 163 tables were created or deleted. Separately, a member with an old disk met the two members that lagged. | Both passed. |
| [Bug 480](../bugs/7480-incomplete-majority-restarts.md) | Its reproduction on separate processes | The group stayed unavailable before the fix, and was healthy within 4 s after it. |

**Not tested.** Real power loss, separate machines, an archive in S3, and streams on full disks.

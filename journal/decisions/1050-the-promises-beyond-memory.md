# 1050: The promises of the final code, beyond memory and under power loss

**Problem.** [Entry 973](973-the-promises-under-load.md) checked the [guarantees](../../docs/reference/guarantees.md) over plain HTTP, with little more data than memory, and without a power loss. Migrations, cold reads and the rounds of feeds have changed since.

**Method.** Three commands in [`tests/promises`](../../tests/promises/README.md) run five data nodes of 256 or 368 MB, a gateway and recording clients. The checker shares no code with the server.
All processes shared four cores of a machine whose load was about 60 to 350. The builds were plain release builds. The last change of a node's code is 3b775efa.

**Result.** No run lost an acknowledged write or gave a wrong answer. One found [bug 560](../bugs/7560-index-entries-exceed-the-memory.md), which is open.

| Command | Commit | Seed | Table of `purlane` | Faults | Checked calls | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `beyond_memory.py` | 7cf37bb3 | 1 | 1 GB | 12 | 32,181 | Passed |
| | 5a8c9b1d | 2 | 1 GB | 16 | 44,032 | Passed |
| | **3b775efa** | 3 | 1 GB; 495 to 942 MiB of table files on each node | 16 | 44,986 | Passed |
| `conversion.py`, from 7d50ad21 | 7cf37bb3 | 1 | 500 MB | A kill of all nodes, and then of two | 27,045 | Passed |
| | 5a8c9b1d | 2 | 500 MB, on tmpfs | The same | 23,233 | Passed |
| | **3b775efa** | 3 | 500 MB, on tmpfs | The same | 23,350 | Passed. The backup continued with a gap of 2 s. |
| `power_loss.py` | 7cf37bb3 | 1 | 400 MB | 19, of which 17 lose power | 40,326 | Passed |
| | 085aa8fa | 2 | 400 MB | The same | 54,867 | **Failed**; see below |
| | **3b775efa** | 1 | 400 MB | The same | 40,576 | Passed |
| | 7cf37bb3 with every sync disabled | 1 | 30 MB | | | Failed at its first power loss, as it must |

**The failed run** required a second that was in a reported gap of the backup, so it restored nothing and did not verify its large table. P1 to P11 held.
All nodes had been killed about 4 s after an outage of the controller. After an outage the coordinator can wait 5 s for its standbys before it stores restore points, and the kill discarded those in memory.
That cause is inferred. Two crashes of all nodes 3 s apart gave such a gap in three of three trials, also on 7d50ad21, and none with 10 s between them. An outage of two of three nodes did not.
The test requires more than the manual, which promises only the seconds up to about 10 s ago. The test is unchanged, so another seed can fail in the same way.

## Verdicts for 3b775efa

The evidence is that of `beyond_memory.py`, over TLS and with direct I/O. Its nodes were killed, paused, slowed, cut off, rebooted, and restarted with old, empty and damaged disks.

| Promise | Evidence | Verdict |
| --- | --- | --- |
| An acknowledged write survives, and later reads see it (P1, P2) | 16,851 recorded writes; 524,286 items of `purlane` after 51,460 item writes | Holds, also under power loss |
| Transactions and conditions are atomic and serializable (P3, P4) | 6,452 transactions and 2,087 failed conditions; the gold is conserved | Holds |
| A refusal applies nothing, and a read reveals an unknown outcome (P5, P7) | 2,610 refused writes, and about 1,500 keys that were read after an unknown outcome | Holds |
| Transactions in doubt are resolved within 30 s (P6) | 871 were read back | Holds |
| Retries and tokens apply once (P8, P9) | 827 retried writes, and 714 repeated transactions | Holds |
| Pages (P10); equal replicas (P11) | 4,152 Queries and Scans; `check-replicas` | Holds |
| A restore is a serializable state (P12) | Five restores of the recorded tables. The large table was deleted, restored and verified again. | Holds |
| Indexes (P13 to P15) | 471 consistent pages and 136 snapshot pages; `check-index` of 524,286 entries | Holds |
| Streams (P16 to P18) | 2,647 records in 60 shards, and a trimmed stream | Holds |
| Roles | Each role through each node | Holds |
| An upgrade from 0.1.0 keeps all data and its backup | `conversion.py`, with restores of seconds of both releases | Holds |
| `--memory` bounds a node | Bug 560 | **Does not hold** for large transactions on many indexes |

## Aimed tests

| Suspicion | Test | Commit | Result |
| --- | --- | --- | --- |
| A missing sync that peers hide | One node of two shards and 200 MB, in four runs with 127 power losses, three of them on a volume that kept filling | 7cf37bb3, and once 085aa8fa | Every item is right. |
| The same in the conversion from 7d50ad21 | Three runs, two of them with 330 MB free; 42 power losses hit the conversion | 7cf37bb3 | The same |
| `recover-group` leaves an index, a stream or the backup wrong | Nine nodes lose two or three, five times with the controller's majority, beside a lagging survivor, a new index and migrations; eleven runs | 7cf37bb3 | Indexes, the new stream and a later restore equal the table. Up to 31 keys lost writes from before the recovery, as the command warns. |
| An index page ends among tombstones; a restore drops an item with an invalid index key | 120,000 deleted entries around three live ones | 7cf37bb3 | Every page and the restore are right. |
| The new reads of cold pages skip entries | 545 MiB on one and on three nodes of 256 MB, with overwrites and kills: 6,254 exact Queries and 16 parallel Scans | 39e202ac | No difference |
| Migrations that share a pass lose retry records | 6,026 increments, each retried, through 2,745 migrations beside 850,000 other writes | 085aa8fa | Each applied once. |
| Two builds disagree | `tests/promises/run`, in which each start chose one of them | 7cf37bb3 and 53373e94 | Passed |
| Overload breaks serializability | The checker of entry 973 beside `viral` at 20,000 requests/s, with three faults at once and compression | 7cf37bb3 and 3b775efa | Both passed, with 39,287 and 39,711 events. |

Three runs ended on a mistake of the test. One recovery stopped before its restore on an absent restorable time. One power loss could not write its marker to a full disk; that run was repeated.
One `tests/promises/run` was interrupted in its checker, and the same record then passed.

**Not tested.** Separate machines, S3, keys that are limited to some tables, a rolling upgrade to a later format, and trunks under reordering. The large table had no stream.
The emulated power loss cannot reveal a missing flush after a direct write.

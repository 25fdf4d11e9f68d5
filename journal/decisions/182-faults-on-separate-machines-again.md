# Faults on separate machines, for the second version

**Result.** At commit cbe84ea, built with `--release` from a clean tree, P1 to P11 held and all six pass criteria were met, in one run of 760 s.

## Set-up

Seven servers in three zones and three clients are virtual machines with two AMD EPYC cores each. Servers have `--memory 128MB`, so each writes
a checkpoint every few seconds and compacts about once a minute. Split limits are 1 MB, 40 writes/s and 120 reads/s, and the migration
rate is 2 MB/s. Two clients each run `coppice bench purlane --history` at 1,200 item writes/s for 760 s, and `tests/promises/client.py` at 40
operations/s. The third runs `client.py --provoke-timeouts` at 130 operations/s with 500 threads. Clients are on no side of any partition.

A power loss drops unsynced writes. To lose power *during* a checkpoint or a compaction, a script stops the process while it has that
file open for writing, and the power is cut afterwards.

| Seconds | Fault |
| --- | --- |
| 8-24 | One server loses power during a checkpoint |
| 35-48 | A zone of two servers is partitioned |
| 56-66, 74-84 | One-way partitions: one server receives nothing; then all that one zone sends is lost |
| 92-112 | One server is paused |
| 126-144 | Partial partition: two servers cannot reach each other. Probe from 131 for 10 s. |
| 144-182 | Partial partition: three servers cannot reach three others, and all reach the seventh. Probe from 149 for 30 s. |
| 188-256 | Wall clocks step by +5 and -5 minutes on two servers and by -4 on a client, and back. The server that is ahead is paused for 14 s. 100 items expire 150 s after 186, and 100 have expired. |
| 224-230 | All servers lose power, under that skew |
| 262-296 | Servers send with 40 ms of delay. All three zones are cut from each other for 9 s; then one server loses power. |
| 304-327 | One disk is limited to 20 IOPS, and its server loses power meanwhile; it keeps its restart marker |
| 340-362 | Another program fills one disk |
| 375-409 | One server returns with a 20 s old disk, and can reach only a peer that missed the same writes |
| 424-442 | Two servers in different zones are paused |
| 458-469 | All servers lose power; each that starts a table file within 6 s is stopped while it writes it |
| Then, each after full replication | Two servers in turn lose power during a compaction. One restarts with an empty disk. One machine is destroyed and replaced. |

## Pass criteria

These and the plan were committed before the first run, and did not change.

1. `checker.py --outage-seconds 20` exits with 0, with real-time edges between clients.
2. Both `purlane` runs verify, with no violation.
3. Both probes pass.
4. At 258 s all 100 live items exist and no expired one does. At the end none exists.
5. Full replication returns within 120 s of each late fault, and no server panics or exits by itself.
6. The run says enough about P6 and P7 only with 200 read-backs and 200 keys after a timeout or a 500.

## Verdicts

The checker judged 163,173 calls over 620 s, of which 2,254 started a migration. `purlane` ran for 140 s more, without faults.

| | Verdict | Evidence |
| --- | --- | --- |
| P1 | Held | 63,065 acknowledged writes; 1,162 unacknowledged writes that were read |
| P2 | Held | Items read: 26,492 by GetItem, 13,991 by BatchGetItem, 468,256 by Query, 59,937 by Scan, 60,919 by TransactGetItems, 15,029 from writes; 11,718 register values |
| P3 | Held | 32,221 applied transactions; 2,929 pairs of registers; 113,971 operations in the graph, with 227,913 real-time edges between clients |
| P4 | Held | 8,200 applied and 6,670 failed conditions; 14,925 balances; 9,409 objects with one deleter |
| P5 | Held | 8,901 refused writes. Errors: 25,557 `ThrottlingException`, 5,453 cancellations, 1,373 `InternalServerError`, 1,217 failed conditions, 1,157 token mismatches |
| P6 | Held | Read back: 326 after a timeout, 367 after a 500, 987 after a lost connection, 1,268 after an abandoned call. The median took 36 ms and the slowest 18.8 s, outages included. None was in doubt at the end. |
| P7 | Held | Keys read: 669 after a timeout (10 applied), 666 after a 500 (25), 2,049 after a lost connection (31), 2,450 after an abandoned call (1,805) |
| P8 | Held | 2,335 applied writes that were retried after an unknown outcome |
| P9 | Held | 3,569 applied transactions sent in two calls; 2,779 repetitions of an applied one; 1,227 tokens reused with other actions |
| P10 | Held | 19,580 Query and 178 Scan calls |
| P11 | Held | One comparison of all replicas, at the end |

| `purlane` | Verified | Violations | History operations (unknown outcome) | Failed calls | Dropped requests | Longest write gap |
| --- | --- | --- | --- | --- | --- | --- |
| First client | Yes | 0 | 22,212 (127) | 18,689 | 144,799 | 9.7 s |
| Second client | Yes | 0 | 21,912 (303) | 13,665 | 149,823 | 9.8 s |

No server logged an error, or started more often than planned. They counted at least 1,716 splits, 648 promotions, 3,707 migrations, 3,396
transaction recoveries, 16,056 shared writes, 186 rejoins and 142 installed snapshots. After each late fault, replication was full at the first
check, 6-9 s after the server's start. [180](180-promise-audit-of-the-second-version.md) has the results of the probes and of time to live.

## Availability

The first `purlane` had no failed or dropped call during the partitions of one zone, the partial partitions, the pause or power loss of one
server, the full disk or the late faults, outside the periods below.

| Seconds | Failed or dropped | Fault |
| --- | --- | --- |
| 222-228, 458-473 | 14,493 and 22,886 | Power loss of all servers |
| 261-293 | 61,234 | The delay of 40 ms, with the partition of all zones and a power loss inside it. Its 256 connections probably cannot carry 2,500 requests/s at that delay; this was not confirmed. |
| 308-314 | 584 | The slow disk, although every group had two healthy replicas |
| 390-408, 425-440 | 33,395 and 30,896 | Two servers in different zones were away. About 70-80% of the requests failed or were dropped. |

## Earlier runs

Two earlier commits passed too, on other machines. The plan ran again because the code changed, not because a run failed.

| Commit | Run | Calls | Read-backs and keys after a timeout or a 500 |
| --- | --- | --- | --- |
| 8ab46ed | The first 469 s, without the late faults | 126,471 | 622 and 1,190 |
| 241447d | The whole plan | 162,153 | 709 and 1,363 |

At 8ab46ed, one server that had won many elections just after the second power loss of all reached the limit on retry records of
`--memory 128MB`, and logged once that it refused writes. Other commits between these three were not run.

## Limits of this run

It is one run, at about 65% of the machines' CPU, so it says nothing about overload. Few of the writes that timed out had applied: 35 keys. A
process that is stopped before a power loss gives the kernel a few seconds to write its pages. No build without `fsync` was run as a control,
and the power loss tears no 4 KiB block. Time to live was checked with only one clock ahead, as promised.

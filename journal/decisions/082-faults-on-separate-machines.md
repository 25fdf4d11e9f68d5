# Faults on separate machines

**Problem.** The runs of [080](080-promise-audit.md) share one kernel. A killed process keeps its page cache there, so they cannot
detect a missing `fsync`, and they step no clock.

**Result.** At commit bce7c9a, P1 to P11 held in one run of 520 s. The plan and the pass criteria were fixed beforehand, and the
run was not repeated. Later commits were not tested this way.

## Set-up

Seven servers in three zones and two clients were virtual machines with one AMD EPYC core and 4 GiB each. Split limits were 1 MB,
40 writes/s and 120 reads/s, and the migration rate was 1 MB/s. Each client ran `tests/promises/client.py` at 60 operations/s, with
a hot item and forced migrations, and `coppice bench purlane --history` at 180 item writes/s on a table of its own. The clients
were on no side of any partition. A power loss kills the process without closing its connections, and drops unsynced writes.

| Seconds | Fault |
| --- | --- |
| 15-21 | One server loses power, and starts without its restart marker |
| 35-48 | A zone of two servers is partitioned |
| 60-70, 80-90 | One-way partitions: one server receives nothing; then all that one zone sends is lost |
| 100-114 | One server is paused for longer than the clients' timeout |
| 122-189 | Wall clocks step by +5 and -5 minutes on two servers and by -4 on a client, and back; one of those servers is paused for 7 s |
| 155-161 | All servers lose power, under that skew, and start without their restart markers |
| 195-220 | One disk is limited to 20 IOPS, and its server loses power meanwhile; it keeps its marker |
| 240-262 | Another program fills one disk to its last 4 KB |
| 278-312 | One server returns with a 20 s old disk, and can reach only a peer that missed the same writes |
| 320 | One server is killed, and restarts with an empty disk |
| 337-375 | One machine is destroyed, and replaced by an empty one with the same address |

## Verdicts

`tests/promises/checker.py --outage-seconds 20` judged 65,069 calls, of which 1,552 started a migration, and exited with 0.

| | Verdict | Evidence |
| --- | --- | --- |
| P1 | Held | 31,539 acknowledged writes; 287 unacknowledged writes that were read |
| P2 | Held | Items read: 16,644 by GetItem, 8,372 by BatchGetItem, 30,097 by Query, 22,768 by Scan, 31,053 by TransactGetItems, 7,838 from writes |
| P3 | Held | 13,735 applied transactions; 117,192 items that show a committed state; 58,137 operations in the graph, with 58,131 real-time edges between clients |
| P4 | Held | 5,166 applied and 2,970 failed conditions; 8,497 balances; 5,400 objects with one deleter; 2,799 returned new values |
| P5 | Held | 3,407 refused writes. Errors: 2,244 cancellations, 726 failed conditions, 527 token mismatches, 142 `ThrottlingException`, 58 `InternalServerError` |
| P6 | Held | Read back: 234 after an abandoned call, 37 after a lost connection, 7 after a 500, 3 after a timeout; none in doubt at the end |
| P7 | Held | Keys read: 564 after an abandoned call (444 applied), 79 after a lost connection (1), 17 after a 500 (3); 47 after a 400, 12 after a timeout and 4 after an unsent call (none) |
| P8 | Held | 1,304 applied writes that were retried after an unknown outcome |
| P9 | Held | 1,210 applied transactions sent in two calls; 1,100 repetitions of an applied one; 532 tokens reused with other actions |
| P10 | Held | 1,728 Query and 125 Scan calls |
| P11 | Held | One comparison of all replicas, at the end |

| `purlane` | Verified | Violations | History operations (unknown outcome) | Failed calls | Dropped requests | Longest write gap |
| --- | --- | --- | --- | --- | --- | --- |
| First client | Yes | 0 | 15,371 (26) | 2,351 | 5,384 | 7.5 s |
| Second client | Yes | 0 | 15,632 (23) | 2,332 | 5,875 | 7.8 s |

No server logged an error or a panic. The servers counted at least 397 splits, 215 promotions, 2,463 migrations, 92 transaction
recoveries, 1,712 shared writes and 30 rejoins; a restart resets these counters.

## Availability

- `purlane` had failed or dropped calls only during two faults. The power loss of all servers lasted 6 s, and caused the longest
  write gap. During the old-disk fault, nearly all of its calls failed or were dropped for 15 s, although five servers could reach
  each other. The groups with replicas on both other servers had no quorum; calls that waited for them probably used up the
  generator's 256 connections. That was not confirmed.
- The server with the full disk transferred its leadership at once, and its replicas had moved within 4 s. It received replicas
  again 3 s after space was freed, without a restart.
- The emptied server was fully replicated at the first check, 8 s after its start. The destroyed machine's five groups were
  repaired on other servers 30-36 s after its loss, before its replacement started.

## Limits of this run

It is one run at a low rate, with one power loss of all servers. The evidence for calls that timed out is small: 12 keys for P7 and
3 for P6. No build without `fsync` was run as a control, and the power loss tears no 4 KiB block.

## Repeated after the last change

The same plan ran again at commit c5e0d44, on new machines. P1 to P11 held over 49,574 calls with 23,905 acknowledged writes.
Both `purlane` runs verified, with 2,482 and 2,587 failed calls and a longest write gap of 8.0 s, and no server logged an error.
The evidence on timeouts is thin: five keys for P7 and one read-back for P6.

# Faults on separate machines, for the fifth version

**Result.** At commit 16e7841, P1 to P12 held and every criterion was met, in one run of 345 s. An earlier run had violated P12: one restore of four was 9 s older than the requested second. Commit 2f0889a fixed that.
A model that had read no code wrote the plan, ran it and judged the records. Entry [500](500-promises-of-the-fifth-version.md) lists the promises.

## Set-up

Seven servers in three zones have three virtual cores each, and start with two shards and 128 MB for each shard. Two use `--direct-io`. A gateway-only node and three clients
have two cores each. Split limits are 1 MB, 40 writes/s and 120 reads/s, and the migration rate is 2 MB/s. For 345 s, two clients each run `coppice bench purlane --history` with 100 players at
1,200 item writes/s, and `tests/promises/client.py` at 50 operations/s. The third runs it with `--provoke-timeouts` at 130, and SeaweedFS as the backup's destination. In the first run, the median machine was 80% busy near the end.

| Seconds | Fault |
| --- | --- |
| 9-13 | One server loses power, which drops its unsynced writes |
| 20-30 | A zone of two servers is cut off |
| 35-44, 48-57 | One-way partitions: one server receives nothing; then all that a zone of three sends is lost |
| 61-74 | One server is paused |
| 78-93 | Three servers cannot reach three others. Probe from 83 for 8 s. |
| 95-100 | The gateway receives nothing, and then loses power. The backup starts at 101. |
| 104-121 | One server sends with 60 ms of delay, and the gateway is paused for 12 s |
| 125-128 | All servers lose power |
| 140-155 | One disk is limited to 20 IOPS, and its server then loses power |
| 165-186 | One server returns with a 12 s old disk, and reaches only a peer that has been cut off since 168 |
| 190-296 | One wall clock is 5 minutes behind. From 205, 100 items have expired and 100 expire 105 s later. |
| 199 | One server returns with an empty disk |
| 212-220 | Two servers restart, with one and with three shards. The first loses power 5 s later. |
| 228-240 | Another program fills one disk |
| 248 | Two servers in different zones lose all their stores at once |
| 265-295 | Another wall clock is 5 minutes ahead. All servers lose power at 275. |
| 298 | Bits flip in two table files on each of three running servers, one in each zone |
| 306 | One machine is destroyed |

Four seconds are restored at the end: 123, just before the power loss; 178, without some quorums; 253, with the lost stores; and 326, after the skew.

## Criteria

They are those of entry [182](182-faults-on-separate-machines-again.md): the checker passes with `--outage-seconds 20`; both `purlane` runs verify; the probe and the check of time to live pass;
full replication returns within 120 s, and no server panics or exits by itself; and at least 200 transactions and 200 keys are read after a timeout or a 500.

## The first run

The build was main shortly before 74022ec, with that commit's changes. P1 to P11 held over 110,382 calls, both `purlane` runs verified, and the probe and time to live passed.

- **P12.** The restore of second 123 gave the state of second 114, and exited with 0. It printed the older time, but `coppice status` called the whole range restorable. The other three restores were right.
  `tests/promises/run` had missed it, because it restored only the ends of rounds. It now also restores the second before a crash, which fails without the fix and passes with it.
- The checker first reported that restore's registers under P2 and P4 too. It now attributes them to P12, and the same record still fails.
- The time until full replication after the destruction was not measured, because the script used `--wait-healthy`, which also waits for the destroyed node. Replication was not full after 59 s, and full after 188 s.
- Six of the seven equal servers were found degraded for their `cpu` at some time, mostly for 30 s. No request failed from that.

## The run at 16e7841

The plan and the clients' seed were the same. The checker judged 112,353 calls, of which 1,287 started a migration. The servers counted at least 1,015 splits, 2,323 migrations,
32,301 shared writes, 5,164 transaction recoveries, 197 rejoins and 37 repairs.

| | Verdict | Evidence |
| --- | --- | --- |
| P1 | Held | 44,407 acknowledged writes; 820 unacknowledged writes that were read |
| P2 | Held | Items read: 14,265 by GetItem, 7,724 by BatchGetItem, 283,743 by Query, 28,840 by Scan, 38,104 by TransactGetItems |
| P3 | Held | 17,214 applied transactions; 75,385 operations in the graph, with 150,744 real-time edges between clients |
| P4 | Held | 4,393 applied and 3,630 failed conditions; 21,121 balances; 5,056 objects with one deleter |
| P5 | Held | 4,838 refused writes |
| P6 | Held | Read back: 145 after a timeout, 160 after a 500, 1,326 after a lost connection, 888 after an abandoned call. The slowest took 11.3 s, across a power loss of all. The longest intent lived for 13.0 s, on the paused server. |
| P7 | Held | Keys read: 226 after a timeout (15 applied), 246 after a 500 (7), 2,530 after a lost connection (33) |
| P8 | Held | 2,095 applied writes that were retried after an unknown outcome; 2,452 calls that shared an invocation id |
| P9 | Held | 2,664 applied transactions sent in two calls; 868 tokens reused with other actions |
| P10 | Held | 10,470 Query and 94 Scan calls |
| P11 | Held | One comparison of all replicas, at the end. All six flipped bits were found. |
| P12 | Held | Five restores, with 158,215 writes in their items. Second 123 was refused as part of a gap, and the two nearest times that the error named, 114 and 130, were restored in its place. |

| Other check | Result |
| --- | --- |
| `purlane` | Both verified: every item had one owner, and currency was conserved. 419 and 350 calls failed, and 33,167 and 31,423 requests were dropped. For the first client, all but 54 of them fell in the two power losses of all servers and in the return of the old disk, when quorums were missing. |
| Probe, time to live | Passed. The last item was deleted 3.8 s after its expiry. |
| Replication | Full 58 s after the destruction. No server panicked or exited by itself. |
| `/health` | 503 within 5.9 s on each of the seven occasions on which a server was cut off, and 200 within 1 s of each heal. It stayed 200 in the partial partition. |
| Slow nodes | The slow network was named after 4.7 s, and the slow disk after 5.9 s. |

Two findings are outside the criteria, and remain:

- **Healthy servers are often called degraded.** Six of the seven were, for their `cpu`, in about 15 episodes, at times three at once. The documented alert tells the operator to replace such a machine. Whether
  the virtual machines really stalled was not measured.
- The power loss of 3 s left 15 s that cannot be restored, and `coppice status` shows no gap.

## Limits

It is one run, half as long as that of entry 340, with 30 MB of data and no overload. Few writes that timed out or got a 500 had applied: 22 keys. Only one server was stopped inside the write of a table file before a power loss.
The destroyed machine was not replaced. The limits of entry 182 on power loss apply too.

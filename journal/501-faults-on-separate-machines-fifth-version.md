# Faults on separate machines, for the fifth version

**Result.** In the first run, P1 to P11 held and **P12 was violated:** one restore of four was 9 s older than the requested second.
A model that had read no code wrote the plan, ran it and judged the records. Entry [500](500-promises-of-the-fifth-version.md) lists the promises.

## Set-up

Seven servers in three zones have three virtual cores each, and start with two shards and 128 MB for each shard. Two use `--direct-io`. A gateway-only node and three clients
have two cores each. Split limits are 1 MB, 40 writes/s and 120 reads/s, and the migration rate is 2 MB/s. For 345 s, two clients each run `coppice bench purlane --history` with 100 players at
1,200 item writes/s, and `tests/promises/client.py` at 50 operations/s. The third runs it with `--provoke-timeouts` at 130, and SeaweedFS as the backup's destination. The median machine was 80% busy.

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
- The checker first reported that restore's registers under P2 and P4 too. It now attributes them to P12, and the same record still fails.
- The time until full replication after the destruction was not measured, because the script used `--wait-healthy`, which also waits for the destroyed node. Replication was not full after 59 s, and full after 188 s.
- Six of the seven equal servers were found degraded for their `cpu` at some time, mostly for 30 s. No request failed from that.

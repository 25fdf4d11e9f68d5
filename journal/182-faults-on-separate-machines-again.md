# Faults on separate machines, for the second version

## Set-up

Seven servers in three zones and three clients are virtual machines with two cores each. Servers have `--memory 128MB`, so each writes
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

These and the plan were committed before the run.

1. `checker.py --outage-seconds 20` exits with 0, with real-time edges between clients.
2. Both `purlane` runs verify, with no violation.
3. Both probes pass.
4. At 258 s all 100 live items exist and no expired one does. At the end none exists.
5. Full replication returns within 120 s of each late fault, and no server panics or exits by itself.
6. The run says enough about P6 and P7 only with 200 read-backs and 200 keys after a timeout or a 500.

# Following the guide as a newcomer

**Problem.** The guide's procedures had been followed only by their authors. A model that had not seen the project followed them with the README, `docs/guide/`, the changelog and the release archive of 7cf37bb3.
It had read the benchmark's manual and source, and none of the server's. The nodes were processes with keys and TLS on loopback addresses, and S3 was moto. A reboot was SIGTERM and an erased `--runtime-dir`.
systemd, the load balancers and real DynamoDB were not used.

| Procedure | Result | What could not be followed |
| --- | --- | --- |
| Six nodes in three zones, an application's key, a backup and a restore | Worked | Nothing said how the AWS CLI gets the operator's key, or how to stop a node of `start-node`. The table of destinations required `--s3-region`, which no example had; it has a default. |
| A deleted table | 2,000 items of 2,000 | The audit line is only on the node that got the request. The last 10 s are refused, which only a later section said. |
| One player | 20 items in 0.6 s | |
| A rolling reboot at 500 item writes/s | No failed call, and a longest write gap of 54 ms | |
| A lost zone at 300 item writes/s | No failed call, and equal replicas | "A zone that no running node has" read as if the lost zone's name were forbidden. No step replaced the lost seed host. |
| A lost group | Three groups served again in 0.8 s, and every item verified | Step 3 prints "keep its data and start it again", against step 1, and step 4 ends with `error:`. Step 8 said to compare "the reported keys", but the report has fractions of the hash space. A parallel Scan reads them, and gave the same keys in a restored copy. |
| A lost region | The restore lacked the last 4 s, and every item verified | **There was no procedure.** `keygen` in a new directory failed, because the guide's `COPPICE_CREDENTIALS_FILE` was still set. Nothing said that the old destination is refused, or that streams and repair timeouts are not restored. |
| A move from DynamoDB, with a full and two incremental exports in AWS's layout, written from memory | 999 items of 999, an equal index, and an export out of order was refused | No command was given for the tags. Time to live was to stay off "yet", and no step enabled it. |
| The upgrade from 7d50ad21, then from plain HTTP to TLS | Every item verified, the backup continued with a gap of 1 s, and the old binary refused the directory | The changelog linked to the rolling procedure, which began with "the cluster keeps serving". That is wrong for the only upgrade that exists so far. |
| The rolling upgrade at 400 item writes/s | No failed call | No later release exists, so the binary was the same. `tests/promises/upgrades.py` uses two builds. |

Each passage is rewritten. No procedure met a fault of the server. Reading also showed that the steps for a copy of a cluster were on two pages, and that the main one lacked the block of the backup's destination.

**A wrong first run.** A variable of the reader's own script gave each node another zone during the reboot. The lost zone was repeated with three zones.

## Files and packages

Thirty variants of a credentials file with `role` and `tables` gave the same permissions, or an error that named the setting. Without its `tables` line the key has all tables, as documented.
Helm 4.2.0 lints and renders the chart, and showed [bug 580](../bugs/7580-chart-mangles-zone-names.md). Neither Debian nor the available part of conda-forge has a linter for the Dockerfile.

`cargo install --locked --git` of a clone of 39e202ac, and the archive that `packaging/build-archive` made from that binary, each passed `coppice demo` outside the checkout.

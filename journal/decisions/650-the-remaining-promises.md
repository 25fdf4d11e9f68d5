# The promises that had no independent check

Entry [500](500-promises-of-the-fifth-version.md) left eight subjects unchecked. A model that had read no code checked them at commit 40d8802, on one machine, through the commands and the HTTP API.
Other work kept that machine's load average between 30 and 100, so no duration here is a measurement.

## Results

| Promise | Method | Result |
| --- | --- | --- |
| P5, P7 and P8 for table operations | 60 clients each create, change, tag and delete one table on five nodes, and read it after every call. Two runs of 20 kills, pauses and partitions. Old attempts are sent again later. | Held in 6,437 calls: 1,387 were retried after an unknown outcome, 1,071 stayed unknown, and only 7 were refused by a server. None of 1,949 late attempts changed a table. |
| The 5 minutes of P8 | Retries of an update, a batch, a transaction and CreateTable in four header formats: 297 s apart on an idle cluster, and 292 s apart with restarts and about 400 migrations | Held in all 168 calls, with up to three retries in a row. After 400 s, updates and batches applied again, so the check can fail. |
| The 10 minutes of P9 | The same clusters. A token returns after 597 or 592 s, with the same or other actions. | Held in all 32 cases. After 700 s, 31 of 32 tokens had expired. |
| Concurrent `init`s | 82 races of two to five commands | Never two clusters. Three times all were refused; both repetitions after 10 s succeeded. |
| Two `init`s in a partition | Five combinations of sizes and tables | Only the documented cluster served after the heal, and the documented repair worked. |
| A restore continues after a kill | 24 restores of 100 MB on four nodes, each with a fault before any table had its name: the command, each node in turn or all nodes are killed, or two are paused | All gave the same items and left no temporary object, and so did 8 more after fb8a673. The command itself waits while its endpoint is down, for over 100 s in one case. |
| Retention | 60 s, for 7 minutes of transactions, with a deleted table, a crash, and a stop and start | The oldest restorable second and that of 58 s ago were right in 47 restores; one fell in the crash's gap. One backup stayed at 36-54 objects. A stopped backup's objects never expire. |
| Salvage from a minority | Transactions of four new keys and up to 10 migrations a second, then a kill of all nodes | From one healthy node of three, in 18 runs: only writes of the last 87 ms were lost, and every incomplete transaction was listed. For a node that had been cut off, see below. |
| The systemd unit | systemd 252 as process 1 in four containers, with the commands of operations.md | Installation, upgrade, restart after SIGKILL without a rejoin, growing, shrinking, an emptied disk and key rotation worked. No container was rebooted. |
| `haproxy.cfg`, `nginx.conf` | Debian's services, with `purlane --history` through a rolling restart, a kill and a node that is unreachable for 14 s | Both verified. No call failed through haproxy. For nginx, see below. |

## Faults

| Fault | State |
| --- | --- |
| **Repeating `backup start` to change the S3 key reset a retention of 35 days to 7,** and no text showed that. | Fixed in 27c13a9, and checked again |
| **nginx answered 1,047 requests with 502 during a rolling restart,** for 6 s, and 6 calls failed. One error excludes a server for 10 s, and all three had restarted within that time. | Fixed with `max_fails=0`: 3 such responses and no failed call. In exchange, nginx keeps trying an unreachable node, so p99 is then its connect timeout of 1 s. |
| **A salvage can lack a whole migrating leaf,** with writes of any age. It did in 2 of 17 runs whose survivor had been cut off. It says so, and needs `--allow-missing-ranges`. | 2ed0282 narrows the window. Builds with that change still did so in 1 of 28 runs, and operations.md states the limit. |
| After two `init`s, the status did not say which cluster refuses requests. | Fixed in 3f3761e, and checked again |
| For a group that only waits for a lost node, the status says that removing it restores no quorum, and suggests a salvage. `remove-node` restored service within 5 s. | Fixed in 7f35f37, and checked again |
| `coppice bench --history` reports violations if its create phase lacked that flag. | Changed in b22d574; not checked again |

## The manuals and users' files

Every command of the README and `docs/` that uses the program ran, most benchmarks and the load test at smaller sizes. The builds, the commands of testing.md and performance.md, and the Terraform example did not.
The first example of benchmarks.md did not wait for its cluster. compatibility.md said that every attempt renews a token, but the first attempt of a new call does not. Both are corrected.

Twelve uses of a file got 251 variants, such as other line ends, byte order marks and letter case: credentials for a node, a command and the generator; the cluster key; a certificate, its key and
an authority; `coppice.env`; a generator's summary; and an import's two manifests and data. None was misread, and each refusal named the file or the value.
Eight spellings of a `role` line gave that role or an error, never an admin.

## The plan of entry 501 on one machine

Its scripts were rewritten, and rehearsed in network namespaces, with SIGKILL for power loss and without clock steps or slow devices. P1 to P5 and P7 to P11 held in all three runs.

| Run | Result |
| --- | --- |
| The full load, which the starved nodes could not serve | **An intent lived for 39 s, and 84 transactions were read back too late for P6.** The probe failed, and the backup's first scan of 30 MB ended only after the load, 250 s later. Three nodes did not answer `/health` within 1 s for up to 17 s. |
| A twelfth of `purlane` and half of the other clients. Faults of the harness kept two nodes down, one while another's empty disk was being refilled. | After the restart of all nodes, two groups waited for the lost disk until `remove-node`, as documented, so P6 and `purlane` had no quorum. P12 held. |
| The same without those faults | P1 to P12 held and `purlane` verified. Only 121 transactions were read after a timeout or a 500, against a criterion of 200. |

## Added to the tests

`tests/clients` now has late attempts of six table operations, concurrent `init`s, a salvage from one stale replica, and a proxy after errors from every node. They take about 15 s.
A test of retention was dropped, because it waited 35 s for the first deletion.

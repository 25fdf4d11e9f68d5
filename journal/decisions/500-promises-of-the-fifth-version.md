# The promises of the fifth version, and their checks

A model that had read no code listed the promises of the README and `docs/`, extended `tests/promises` where one had no check, and followed the manuals as a new user.
Entry [501](501-faults-on-separate-machines-fifth-version.md) has the runs on separate machines.

## The list

*Test* is `tests/promises/run`, *machines* is entry 501, and *once* is a single run of the documented commands on one machine, at commit 088723a.

| Promise | Source | Check |
| --- | --- | --- |
| P1 to P11: durability, current reads, strict serializability, atomic conditions, refusals, resolution in 30 s, no late write, one application of a retry and of a token, ordered pages, equal replicas | guarantees.md | Test, machines |
| Retries in the header formats of Java 1 and Android, and unnumbered ones, apply once and are never falsely refused | compatibility.md | New in the test: four calls in ten use these formats. Machines |
| Two calls with one invocation id and one body both apply | compatibility.md | New in the test: counters. Machines |
| A restore is a serializable state of its second, with whole transactions. This is now P12. | backup.md | New in the test, to a directory; machines, to an S3 server |
| An unreachable destination stops no write and leaves no gap; a restore works on a new cluster, never overwrites, names a missing or damaged object and then creates no table, and keeps tags, time to live and deletion protection; one destination serves one cluster | backup.md | Once |
| An export and an import keep every item; an invalid item or a repeated key fails the import | backup.md | Once |
| A node restarts with another number of shards and loses nothing | operations.md | New in the test; machines, with a power loss during the change |
| A gateway-only node gives every guarantee, others finish its transactions, and `--wait-healthy` does not wait for it | operations.md | New in the test; machines; once |
| Damaged blocks are repaired on several nodes at once, and two replicas can lose their stores | damage.md | Test, where the lost stores are new; machines |
| `/health` is 503 on a node that reaches no quorum, and 200 on the others | cli.md | New in the test; machines |
| A key may do exactly what its role allows, through any node; keys change without a restart | security.md | New in the test: 15 operations, three roles, six nodes. Rotation once |
| A slow node is shown as degraded and costs no correct answer | control-plane.md | Correctness is new in the test; the verdict on machines |
| Every node serves every key in a partial partition; reads go on with full disks | routing.md, guarantees.md | Test; machines |
| Time to live deletes nothing early, and is not delayed by one wrong clock | compatibility.md | Machines |
| Growing, draining and removing; the drain of a zone's last node waits; salvage from a majority copies every item | operations.md | Once |

Not checked independently: P5, P7 and P8 for table operations; two clusters from two `init`s; a restore whose command or coordinator is killed; salvage from a minority;
the limits of 5 and 10 minutes in P8 and P9; retention; the proxy configurations. The systemd unit was only parsed, because the machine runs no systemd.

## How a restore is checked

| Option | Result |
| --- | --- |
| Compare it with a Scan at that time | Rejected: a Scan under load is no snapshot. |
| Check only that gold is conserved | Rejected: an old state passes. |
| Treat it as a TransactGetItems of every key | Rejected: real-time order would forbid what backup.md allows for two unrelated writes. |
| **One read in the graph of data dependencies, and a margin of 1.5 s on both sides of its time** | Chosen. Half a transaction, or a write without one that it depends on, is a cycle. |

Puts of one item overlap only while no backup runs, so the test starts its backup after half of the faults.

## Runs on one machine

The test had failed twice shortly before 088723a: once because a node exited on a full disk, which was fixed, and once for an unknown reason. None of these runs explains the second failure.

| Test | Build | Seeds | Result |
| --- | --- | --- | --- |
| Unchanged | 088723a | 1-3 | Passed |
| Extended | 088723a | 1-9 | Passed |
| Extended | 2c8f294 | 1, 10-12 | Passed |
| With a restore of the second before a crash | 2c8f294 | 1 | **P12 violated,** as in entry 501 |
| The same | 8e0cfec, with the fix | 1, 13-18 | Passed |
| The same | d5f27f0 | 1 | Passed |

## Faults found by following the manuals

| Fault | State |
| --- | --- |
| **A restore lacked acknowledged writes and reported success.** The wall clock of the controller's node was 300 s ahead for 7 s. 37 s after the correction, a restore of the latest time gave the data from before it, and a restore of a second 10 s after it gave a state 16 s older. With 30 days, the result was the same. | Fixed in 935f9b6; both cases were repeated and gave the right second |
| `DISK FREE` and `coppice_disk_free_bytes` were divided by the number of shards. | Fixed, and checked again |
| A PEM file with a byte order mark and CRLF was refused without the cause. Credentials files passed all 23 harmless variants. | Fixed, and checked again |
| `backup start` on a running backup failed once in about 90 calls, with an internal message. | Fixed; too rare to check from outside |
| The recipe for a key rotation revoked the keys of all other roles, and gave the new key the admin role. operations.md told users to give clients the admin key. | Corrected in the manuals |

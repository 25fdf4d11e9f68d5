# 885: An independent test of permissions, imports, the converter and the guarantees under load

**Problem.** These features were new, and the write path had changed under all guarantees. Each test ran the program as a user does.

| Test | Result |
| --- | --- |
| A key with `tables = chat-*` sends 51 requests about another table, by name and by ARN, and the same about a missing table | Each gets 403, with the same text for both. ListTables, `/metrics` and the console's history name no other table. |
| A key with `tables = s*` | It matched `system:feed:2`, and `hot-keys` showed the keys of another table's index: [bug 472](../bugs/7472-pattern-matches-a-hidden-table.md). |
| 108 restores with `--table` and `--hash-key`, of six seconds of a run with faults, with string, number and binary keys | Each equals that part of the full restore, and so does its index. |
| Incremental exports that overlap, or follow a failed one | A deleted item stayed: [bug 473](../bugs/7473-overlapping-export-keeps-a-deleted-item.md). The exports were written by the test, from memory of DynamoDB's rule for such items. |
| 39 CSV and JSON files as users save them | Byte order marks, line ends and blank lines change nothing, and other encodings get an error. A lost quote joined three rows, and is now an error. A space after a comma in the header becomes part of the attribute's name. |
| One node converts a store of 7d50ad21 and is killed 14 times meanwhile, and then eight times under writes. Ten files are damaged in turn before the conversion, and ten after it. | No wrong answer. After damage to a live table, the node refused reads. The check of such a case ended at its third refusal. |

The scripts of bugs 472 and 473 pass after their fixes.

## The guarantees under load

The product promises that acknowledged writes survive, that reads see them, that transactions are atomic and resolved within 30 s, that conditions are checked atomically, and that a later read reveals an unknown outcome.
[guarantees.md](../../docs/reference/guarantees.md) states these as P1 to P15. A checker that shares no code with the server or with `tests/promises` examined the clients' record for P1 to P11, and in the first run the restores for P12.
Four nodes with 256 MB for each shard and a gateway ran with resume tokens under two concurrent faults. Another client kept overwriting items of 40 KB, so that the tables had 280 to 380 MB. A node with two shards had more memory than that.
That client checked its own reads and its consistent queries of an index. It reported no wrong answer, but was stopped early in the first run, which had outgrown its disk space.

| Commit | Engine | Faults | Checked events | Result | Longest wait for full replication |
| --- | --- | --- | --- | --- | --- |
| 45b141c2, with a backup | RocksDB | 49 | 40,422 | No violation | 51 s |
| 43e53a8f | Native | 40 | 0 | The checker gave up, and examined no history | Over 60 s |
| 2d772585 | RocksDB | 33 | 36,464 | No violation | 62 s |
| 094e9340, with the seed of the second run | Native | 34 | 51,392 | No violation | 96 s |

The faults were kills, reboots, pauses, partitions, reset links, drains, changes of the shard count, and empty and old disks. No intent was older than 5 s.

The second run failed on the checker's limit of 60 s for full replication. Every group had three healthy members then, and replicas were still moving back after a canceled drain. No guarantee bounds that time, so the last two runs allowed 180 s,
and both would have failed the old limit. The five processes and the clients shared three cores of an overloaded machine. The last three commits pace snapshots by the background budget; whether that lengthens the wait was not isolated.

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
[guarantees.md](../../docs/reference/guarantees.md) states these as P1 to P15. A checker that shares no code with the server or with `tests/promises` examined the clients' record for P1 to P12.
Four nodes with 256 MB for each shard and a gateway ran under two concurrent faults, with a backup and resume tokens. Another client kept overwriting items of 40 KB, so that the tables exceeded that memory.

| Commit | Engine | Faults | Checked events | Violations |
| --- | --- | --- | --- | --- |
| 45b141c2 | RocksDB | 49 | 40,422 | 0 |

The faults were kills, reboots, pauses, partitions, reset links, drains, changes of the shard count, and empty and old disks. The oldest intent was 4.9 s old.

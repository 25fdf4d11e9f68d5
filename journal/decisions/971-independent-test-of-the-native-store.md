# 971: An independent test of the native store, its conversion and its snapshots

**Problem.** The native store was about to become the only engine. It had only the tests of its authors, and one short run in [entry 885](885-independent-test-of-permissions-imports-and-load.md).

**Method.** The code was read for a broken assumption, and faults were aimed at separate processes on loopback. The clients kept the acknowledged version of every item, and checked each Query, BatchGetItem and TransactGetItems against it.
They overwrote and deleted runs of up to 750 neighbouring items of 10 bytes to 150 KB, some with sort keys of 900 bytes, so that merges dropped tombstones and scans wrote range deletions. Half of the values were compressible.
Each shard had 256 MB of memory, and most volumes were small enough to give bases of under 15 MB. The commits were 25ba8a6a to d6100273.

**Result.** No run lost an acknowledged write or gave a wrong answer.

| Setup | Faults | Further check |
| --- | --- | --- |
| Three nodes, 4 minutes | Kills; full volumes, also across starts; flipped, zeroed, truncated, swapped and removed table and key files; kills during their repair; one to four manifest files destroyed; copies by hard links; deleted tables | `check-replicas` after each damage |
| Three nodes with direct I/O | `ENOSPC` in some syncs and truncations, `EMFILE` in some opens, kills and damage | A failed sync of the log stops the node, as it should. |
| Three nodes | `ENOSPC` in renames, and `EIO` in reads and syncs | |
| Three nodes with direct I/O, whose [shards submit the reads](900-cold-reads-on-the-shard-thread.md), and mostly reads of 1 to 10 keys | Every third `io_submit` fails or is delayed by 300 ms; kills, damage and deleted tables | `check-replicas` after each damage |
| One node of two shards, so that no peer hides an error | Kills and full volumes | |
| Three nodes whose clients fill the volumes, three times | A restart while full, and then DeleteTable | Writes succeed again after about 2 s. Deletions of single items are refused on a full disk, like all writes. |
| Snapshots as files, to an empty node or an empty store | Either end or all nodes killed, the source paused, either end damaged or full | `check-replicas` after each copy |
| Conversion of 520 to 550 MB that 7d50ad21 wrote, on one node of two shards | 145 kills at syncs, renames and removals; failing calls; a volume that fills; 2 MB more than the space that it asks for; the old binary started in between | The old binary either serves every item or refuses the directory. |
| The same, with damaged old or new files | 16 combinations, half of them in an interrupted conversion that had freed old files | Reads may fail. Each case read for only 3 s, and so checked a part of the items. |
| Conversion of three nodes that were killed under load, with transactions in doubt, migrations and a running backup | One node was catching up, was repairing damage, or had damaged tables. Two were killed six times in their first starts, while the third served. | `check-replicas`, and a restore of the continued backup |
| Salvage of one damaged node, 7 times for each engine | As in the first row | No item is wrong, and none is missing unless `--allow-missing-ranges` was needed. |

After RocksDB's removal, the tests of snapshots and of salvage were repeated, and the conversion of a cluster with a node under repair or with an old partial snapshot. The first row was repeated in part once small table files were reused. All passed.

**Not tested.** Real power loss: a killed process keeps its page cache, so the order of the syncs was only read. Unreadable sectors, and stores of over 550 MB.

## A restore beside two full disks

A simulator test had loaded a restore while two of three disks were full, and nobody had checked that its result was durable. On real processes, a restore that starts on full disks waits until they have space.
One whose followers' disks filled 1.5 s after its start did finish. All three nodes were then killed, and the one with space was emptied. The other two returned all 28,751 items.

## Wrong guesses

| Guess | Why it is wrong |
| --- | --- |
| A discarded block uncovers an older value. | Its key list includes tombstones, and each key that no newer table decides is logged as lost before the discard. |
| A start that falls back to the previous manifest reads a reused file as the old table. | Each table's random seed is in all its checksums, so the file counts as damaged. |
| A checkpoint forgets the lost spaces before their loss is logged. | A start only replaces the metadata, which keeps them. The first real checkpoint follows their report. |
| An imported store's id is given to another replica after a crash. | A start drops every store above the last allocated id, and skips those ids. |
| One restore lacked 3,737 writes. | The test had restored the latest restorable second, which was before those writes. |

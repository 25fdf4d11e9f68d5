# 972: An independent test of streams and rolling upgrades

**Problem.** Both features were new. Each test ran separate processes, and used only the API and the commands.

## Streams

Eight clients gave each write an id: puts, conditional updates, deletions, batches, and transactions over two tables, most of which also moved gold between two hot items. A consumer followed the guide with random limits, and often restarted from its last sequence numbers.
The checker required P16 and P17: one record for each acknowledged change and none for a refused one, chained images, last images equal to the table, one id for each transaction, and no record below an earlier resolved timestamp.

| Test | Result |
| --- | --- |
| Five nodes, with kills of up to all of them, empty disks, pauses and partitions, constant splits and migrations, time to live, and resharding from 4 to 32 shards | 27,000 records, no violation. A second consumer that started at the end got the same. |
| The same with clocks 5 minutes ahead and behind, and a retention of 40 s | 66,000 records, no violation |
| For 150 s under faults, a stream is enabled under load, sometimes resharded, and then disabled or its table deleted | Every write between the two requests has its records. |
| A consumer pauses for about one retention period after a resharding | It missed records without an error: [bug 501](../bugs/7501-child-shard-expires-beside-its-parent.md). |
| Four nodes under the faults of the first row, with a stream archive and a local retention of 2 s; also with a retention of 45 s | 43,000 and 46,000 records, no violation |
| A cluster is copied as the manual describes, and the copy trims its stream | Before the archive was merged, the copy deleted the original's objects. [Entry 961](961-stream-archive.md) has the fix, which passes. |
| `recover-group` after the loss of a quorum, twice | The old stream ends or fails, and its resolved timestamps can be wrong, which is outside the conditions of P17. A new stream is complete. |
| Keys with a role or a list of tables, another table's label or shard, and invalid sequence numbers | All are refused as the guide says. |
| A restore under a new name, and under the name of a deleted table whose stream is still readable | The restored table has no stream, and a new one has only the later changes. |

## Rolling upgrades

Four nodes of one or two shards ran a build of format 9 and one of a test format 10, under load and with a running backup. Each of eight clusters was upgraded node by node, partly rolled back, and upgraded again.
One, two or all nodes were killed or paused 2 to 20 ms into `finalize-upgrade`, and then started with the old binary. At the end one node got the old binary with an empty disk, or with a copy from before the finalization.

No write was lost, and each restore was complete. The finalization was refused beside an old binary. An interrupted one left nodes on both sides, and a repetition completed it.
Four further clusters ran d6100273 in both formats with a stream and its consumer, which got every record once and in order.
An old binary refused each finalized directory, and with an empty or old disk it stayed outside the cluster and answered `/health` with 503.

# Backup and point-in-time restore

**Goal.** Restore all tables to any second, with no half of a transaction, on a cluster of any size. [docs/guide/backup.md](../../docs/guide/backup.md) has the result.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What is archived | A change log of its own in each group, written in the Raft entry of the change | The Raft log. Its effects are physical: they hold migrations, intents and retry records, and it is truncated at a checkpoint. |
| What a record holds | The action and its commit timestamp | The resulting item. Commuting updates apply out of timestamp order, so an image can contain a later transaction and lack an earlier one. A checksum of the image detects a replay that differs. |
| Which times are complete | The coordinator pulls a mark from each group. The cut is the lowest bound of all pending intents. | Groups that push on their own. An idle group would have to write to say that nothing happened. |
| A range that migrates during a round | The source keeps the range's bound until the coordinator has archived past the handoff | A record of arrival at the destination, which the coordinator would have to pair with the departure |
| How a group learns of a backup | A hidden system table. Its id is the backup's epoch, and the map already spreads tables. | A field in the map's header, which is a stored format |
| Where the coordinator's state is | Items of a second system table, written with a condition on their version | The controller's group, whose entries every node's map would then depend on |
| How tasks reach nodes | The coordinator polls a group's leader with the whole task | A durable queue. Tasks are idempotent and no object name is used twice, so a lost task just runs again. |

Two costs follow. While a backup runs, transactions that put one item are not ordered behind each other, because a superseded put would leave no record.
And a restore writes the sorted log to the archive, since no node's memory or disk is assumed to hold it.

## Checks

The backup crate reaches the world through one trait, so the simulator runs it on every simulated shard, with an object store that is slow and fails before or after the effect.
One seed in six backs up under faults. Each transaction there leaves a receipt, and a restore must have exactly the transactions whose commit timestamps are at or below its own.

## On separate machines

Commit 4fb92c2 ran on six four-core machines in three zones, with one machine for the load and one for SeaweedFS. The table had 524,000 items, 1.06 GB.

```sh
coppice bench purlane --size 1GB --phases create,fill --threads 6
coppice bench purlane --phases run --duration 12 --warmup 3 --threads 6 --concurrency 1024    # alternately without and with a backup
coppice bench purlane --phases run,verify --write-rate 5000 --duration 60 --threads 6 --write-ahead
coppice restore --source s3://archive/f --time TIME    # after DeleteTable
coppice bench purlane --phases verify --threads 6
```

In the third command's run, a machine was destroyed after 12 s, and 262 migrations finished. No call failed. `--write-ahead` keeps each generator's next writes in the table itself, so a
restored copy can be checked for lost items too.

| Restored second | Cluster | Duration | Verification |
| --- | --- | --- | --- |
| That of the loss | The five survivors | 12.0 s | Complete |
| 2 s after it | The same | 11.8 s | Complete |
| 25 s after it | The same | 27.4 s | **Had not ended when the command's timeout stopped it.** The logs were not kept. |
| 6 s before it | A new one of three | 17.4 s | Complete |
| 40 s after it | The same | 19.2 s | Complete |

One archive restored in 14.1 s on three machines and in 14.6 s on six, so at this size a restore does not grow with the cluster. It was not profiled; it reads or writes about twice
the table's size through the one S3 machine. An import, which reads compressed files once, took 11.8 and 7.7 s.

## The repetition

The verification that had not ended could have hidden a fault, so commit 088723a repeated the test with 3.2 GB, larger disks and all logs. `purlane` ran at 4,000 item writes/s
for 150 s beside migrations, and a machine was destroyed after 90 s. No call failed. The restores were of 32 s before the loss, its second, and 3, 25 and 50 s after it.
All five verified completely, each in 20-26 s. They took 51-92 s on the five survivors.

A profile showed why restores did not grow: the nodes were 30-45% busy and SeaweedFS 97%. It sent about 2.3 times the bytes of the items. The bounds of most tasks divided a base file,
and every task read a block of each of 20 sorted runs. Tasks now end before a base file. With that change and the earliest restorable time, which has 30 s of log, restores took
31.8, 29.7 and 29.5 s on three machines, and 21.6, 21.0 and 20.5 s on six. The shares of the change and of the shorter log were not separated.
A long log cost each task one read for every 16 MB of it, until [661](661-backup-gaps-and-long-logs.md).

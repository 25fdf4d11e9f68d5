# Large data on small machines

The target is a tenth of Purlane on 100 one-core machines, with replicas of at least three times each machine's memory. These have 4 GiB and 24 GB of disk. All runs are of commit 088723a.

```sh
scripts/load-test ... --players 27000 --small-leaf-size 64MB --fill-concurrency 16 --phases fill,search,hold:60,machine-loss,verify
```

## 100 machines

With three batches in flight for each machine the fill made 65,000 writes/s, because the 25 items of a batch go to 25 leaders. With 16 it made 146,000, and 82,000 once 60-70
migrations ran all the time. The 405 GB would have taken another 40 minutes, so it was stopped at 36 GB.

## 20 machines

The fill of 76 GB took 28 minutes, and fell from 75 to 26 MB/s. **The rate was not held.** With data in memory, the same machines served 5,000 item writes/s at a GetItem p99 of 98 ms. Now they served 4,725
at 8.5 s, and writes still failed at 800 a second. The verification read 24,000 items a second, would have taken 28 minutes, and was abandoned.

| Cause | Evidence | Changed since |
| --- | --- | --- |
| Obsolete table files were kept for reuse on a full disk | One node had 207 of them, 7.1 GB, and 24 MB free. Compactions failed on nine machines. | They are released when space is short. |
| Nodes were degraded for their own cold reads and compactions | 14 of 20 at some time, for their disk | Such a node counts as hot, not slow. |
| Replicas then moved off those nodes, onto nearly full disks | 14 of 20 groups at once. The cores were 75% busy at a sixth of the rate. | A destination's free space counts the arriving replicas. |
| After one compaction had run out of space, RocksDB refused all later ones | Found afterwards on one machine; it may have contributed | Compaction goes on. |
| The balancer followed noise | 20-30 migrations at any time | It measures its noise. |

[Entry 671](671-a-tenth-of-the-data.md) has the run with those changes.

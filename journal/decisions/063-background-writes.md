# Pacing checkpoints and compaction

A log sync took 0.23 ms on an idle disk, and 0.88 ms (p99 7.4) beside a writer at the disk's limit of 926 MB/s. At 30,000
writes/s, three replicas need an estimated 790 MB/s of it: 200 for logs, 260 to write and read back checkpoints, and 330 for
compaction. They also start each checkpoint together.

| Option | Result |
| --- | --- |
| **Pace a checkpoint to half of its fill time** | Kept; see entry 062 |
| Map the file, so that RocksDB cannot evict it (commit 4e4b381) | It stayed 99% resident, but each eviction call walks all mapped pages: 10% of all CPU |
| RocksDB's auto-tuned limiter (commit 17f5fbe) | It rises for as long as a compaction runs. Three of four runs at 30,000 writes/s fell behind, two with only 170-330 syncs/s |
| Change RocksDB's limiter by `SetDBOptions` | Abandoned: the option is immutable |
| **A compaction filter that sleeps, at a rate set by the backlog** (commit 1c42f27) | Two of three runs of 8 s at 30,000 writes/s had a PutItem p99 of 19 and 27 ms, and one fell behind |

The last two were run on different VMs with different steps, so the gain is indicative. It is not enough: 60 s runs at 15,000
and 20,000 both had a write p99 of 16 ms. That the rate hardly matters suggests stalls and not capacity. Next would be fewer
bytes (BlobDB, no read-back), and checkpoints at different times on each replica.

# Bug 231: A leader whose checkpoints or compactions hung never handed off

**Found by** the independent test of the operator's tools. With the checkpoints of one node of three blocked, its groups refused every write with `storage_backlog`, and nothing reported it.

**Cause.** A node judged its disk only by its log and its prefetches. A backlog had no time limit. As a follower, the node accepted 5 MB/s during it, so its write buffer had no limit either.

**Fix.**

- The storage counts the ticks since the running checkpoint last wrote, and since each running compaction last read or wrote. The two compaction threads count separately, since the progress of one
  would hide the other. After 5 s during a backlog, or a minute without one, the node logs a warning, hands off and declines leadership. The duration of a backlog would also count an overload or a long compaction.
- Such a stall, or one of reads, counts as the node's disk delay, so its peers find it degraded unless most of them stall too.
- A follower accepts no entries or snapshots once a running checkpoint leaves it with twice the usual write buffer, or three times the usual log, plus a margin. That also covers a checkpoint that is only slow.
- Checkpointed buffers were freed only by the maintenance job, and would accumulate while that hung. The next checkpoint now frees those that are left.

**Cost.** A leader also hands off if the last sync of a checkpoint takes over 5 s while it sheds writes. If a majority's checkpoints hang, their groups stop committing at the buffer limit.
A leader whose checkpoints are slow but advance, beside a log of normal speed, stays and sheds writes.

**Tests.** `crates/replica/tests/cluster/stalled_store.rs`, `test_compaction_is_stalled_only_without_progress`, `test_node_whose_compaction_hangs_is_degraded_unless_all_do` and
`test_checkpoints_free_released_buffers_while_maintenance_hangs`.

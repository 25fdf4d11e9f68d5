# Bug 660: a backfill floods one node

**Found by** the independent test of limits.

**Symptom.** On 24 nodes, adding an index took one node of release 0.2.0 to five times `--memory`. Under a memory limit its group crashed in a loop, since the queues are durable.
On 96 machines, adding an index failed 2.2% of the main job's calls.

**Cause.** Nothing limited the bytes in flight to one owner. Each queue sent 32 batches of 256 KB, the owner kept every request, and each refusal or timeout sent the whole payload again.
Each waiting delivery also held a credit of its gateway's windows, so clients' requests waited behind it. [Spreading the index first](7581-index-stays-in-one-group.md) had only divided that load, and does nothing for an index with few keys.

**Fix.** The receiver grants the bytes of deliveries from a window of its own, and no retry carries values without a grant. [Entry 1200](../decisions/1200-receivers-grant-deliveries.md) has the design and its alternatives.
Deliveries take no credit. A backfill or a load queues at most 8 MiB in a group, where it queued 64 MiB for each index, and yields before a store sheds clients' writes.

**Test.** In `crates/node/tests/cluster/deliveries.rs`, 24 nodes on links of 12.5 MB/s each keep 2 MB in flight to one group for 6 s, while a client writes another table of that group.

| | Applied, of 75 MB that the link carries | Slowest write | Slowest small delivery to another feed |
| --- | --- | --- | --- |
| Without grants | 5-11 MB | 2.8-3.2 s | It timed out |
| With grants | 65-67 MB | 0.3 s | 0.4 s |
| Before the upgrade is finalized | 72 MB | 0.4 s | 1.9 s |

`crates/router/tests/scripted/deliveries.rs` covers the allowance, the retries and the credits. Its first test replaces the expected failure of this bug, which counted every request as a full payload.
`crates/node/tests/cluster/backfills.rs` covers the length of a backfill's queue, and its rate beside a store that is behind.
The simulator varies the allowance, so that its small deliveries need grants too.

**On real processes,** 24 nodes with `--memory 256MB` peaked at 176 MiB while they indexed 600 MB. With 300 MB under a memory limit, none was killed. The original 1,000 MB were not run again.
Twenty indexes that were added at once on three such nodes took 220 and 234 MiB and failed no write to another table. Before the fix they took 364 MiB and failed 2 of 53.

**Cost.** A delivery beyond the allowance takes one more round trip. Reservations need format version 10.
A backfill waits for slow stores. Beside one disk that could not keep up with the clients, 100 MB took 45 s, 60 s and over 60 s in three runs, and 35 s in one before the fix.

**What remains.** Enabling a stream [raised p99 to seconds on 24 machines](../decisions/1201-an-index-and-a-stream-under-load.md). That did not reproduce on 12 nodes that shared six cores, at 8,000 requests/s:
the highest p99 of a second after the change was 94 ms before the fix of [bug 880](7880-queue-is-read-too-slowly.md), and 20 ms with it, in one run each. Shared cores hide a saturated node, so the cause is still inferred.
That run offered half of a peak that was measured without feeds. On three nodes, an index and a stream lowered the peak by 26% and 39% in two pairs of runs, and the stream's 8 shards put that work on few of the 24 leaders.
`test_new_stream_has_a_shard_for_at_least_every_second_group` shows that concentration, and is expected to fail. More shards by default were not tried, because each consumer polls every shard.

# Bug 880: a busy group's queue is read more slowly than it grows

**Found by** the [comparison of speed](../decisions/1202-cost-of-the-limits.md) after the fixes at the limits.

**Symptom.** With an index and a stream of both images, three saturated nodes had a p99 of 220 to 560 ms in the median second, and failed some calls.

**Cause.** The slow writes were refused for `feed_backlog_bytes` and repeated for 200 ms. One group had most of the table, and the queue of its stream grew by 20 to 45 MB/s until it reached its limit of 256 MiB.
A build that timed each request of the dispatcher showed why. That queue had a read in flight for the whole run, and each read returned 256 KB after 14 ms on average, because its reply waits for the group's latest write to commit.
That is 18 MB/s, whatever the receivers can take. Failed and deferred deliveries were rare.

Commit 45d8f7b0 had the same limit, and its queue reached 214 and 234 MB in two runs, so a slightly longer run would have refused writes too. Commit acb4adb3 then put the lookup of the owners between two reads,
which takes 3 of those 14 ms. The queue now filled within the run.

**Fix.** The dispatcher reads a backlog in up to four chunks at once, with the new request `ReadQueueChunks`. It reserves their memory first, takes at most an eighth of what is free, and repeats for an owner only as much as that owner's window allows.
The receivers still grant every byte. A backfill or a load keeps single chunks, so it delays clients no more than before.

These runs alternated on six cores of a busy machine, with the data in memory and without link-time optimization. The three nodes had `--threads 2 --memory 4GB`, and the client ran
`purlane --variant new-keys --players 3000 --concurrency 768 --threads 3 --index keys-only --stream both-images --duration 10`. With one thread, the client itself was the limit, and no write was refused for its queue.

| Build | Item writes/s | p99 in the median second, ms | Failed calls | Longest queue, MB | Records that the consumer got during the run |
| --- | --- | --- | --- | --- | --- |
| With the fix | 16,600 | 52 | 0 | 3 | 162,000 |
| 55ccdd2c | 11,700 | 410 | 5 | 268 | 0 |
| With the fix | 15,700 | 61 | 0 | 3 | 152,000 |
| 45d8f7b0 | 13,900 | 78 | 0 | 214 | 0 |
| With the fix | 14,600 | 56 | 0 | 3 | 141,000 |

**Wrong guesses.** The grants and the pacing of commits were suspected, but no write was refused for their limits. Late checkpoints also refused some writes, in a few runs.

**Other options.** Moving the lookup of the owners off that path would only restore the earlier limit. A read of committed records need not wait for later writes, but a mistake there would deliver an uncommitted change. Neither was built.

**Tests.** `test_queue_keeps_up_with_more_than_one_chunk_for_each_commit_also_after_a_refusal` fails with single chunks. `test_read_of_a_queue_returns_the_requested_chunks_up_to_their_limit` covers the leader,
and `test_backlog_is_read_in_single_chunks_until_an_upgrade_is_finalized` the format.

**Cost.** The deliveries now take their CPU time during a burst instead of after it. A delivery can have 1 MB instead of 256 KB. A queue is still limited to 1 MB for each commit of its group, and to 256 KB until an upgrade is finalized.

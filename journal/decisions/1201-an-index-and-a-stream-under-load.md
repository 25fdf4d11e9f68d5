# Adding an index and a stream under load, on 24 machines

## The question

With [grants](1200-receivers-grant-deliveries.md), does adding an index and then a stream fail at most 0.1% of the main job's calls on 24 nodes, at half of its peak? Does the backfill's rate grow with the nodes?

One machine cannot answer that. Its 24 processes share a few cores and one disk, so their peak and their backfill measure that machine. The smallest cluster that can has 24 one-core servers and one client.

## The runs

Each server had one core and one node of commit 3f005377, in three zones. One client with eight cores ran `coppice bench purlane` over plain HTTP, on 50 MB of items for each node.
A closed loop of 14 s gave the peak, and an open loop then offered half of it. After 10 s, a global index was added to the game's table, and 3 s after its backfill a stream of both images, which nobody read.
Each row is one run, with `--memory 1GB`, or 512MB in the last. The machines spend about 40% of their CPU time on their network tunnel, and their hosts took much of some, so compare the rows only with each other.

| Nodes | Index | Peak; offered, requests/s | Failed calls | Backfill, MB/s | p99 before; in the backfill; in the stream's first 15 s, ms | Highest lag of the index; the stream, s |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | Keys only | 10,700; 5,300 | 0 of 320,000 | 17.7 | 188; 254; 238 | 0.8; 0.8 |
| 24 | Keys only | 25,700; 12,900 | 23 of 1,030,000 (0.002%) | 34.8 | 147; 377; 1,966 | 2.4; 2.4 |
| 24 | All attributes | 24,800; 12,400 | 199 of 1,240,000 (0.016%) | 21.8 | 295; 442; 3,015 | 6.1; 8.0 |

The p99 is that of the median second. A call has four tries, and the last run had 7,100 retries. No request was dropped, and every run verified its items. The highest resident memory of the last run was 443 MiB of 512.

An earlier run is left out. Its client's host took four times the CPU time that the client got, so its peak was about 4,700 requests/s. It failed no call.

## The answer

- **Failures: met.** No call failed during a backfill.
- **The backfill grows with the nodes, but only twofold for four times as many.** On one machine, 24 lightly loaded nodes now fill 41 MB/s, where release 0.2.0 filled 10-14.
  The budget paused the median node for only 9 of the 34 s. The rest is probably round trips, since each group has one page in flight, and the slowest machine's range. Neither was traced.
- **A new stream still costs latency.** All failures came after it was enabled, and most refusals were for a group's credits. The stream had 8 shards for 24 groups, so it is inferred that those few groups were saturated. The runs ended about 35 s later.
- `check-index` was stopped before it ended. Through one gateway of one core, it compared 11,000 to 26,000 items and entries a second, and found no difference.

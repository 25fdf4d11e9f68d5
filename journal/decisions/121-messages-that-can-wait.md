# Messages that can wait, and entries that should not

Entry 120 has the method.

## The end of a transaction

After the answer, a transaction sent each data group a commit and a release, and the ledger's group a commit. Each had a reply
and a log entry. Only the data commit unlocks an item. One client's transaction caused 13.7 frames.

| Option | Why not |
| --- | --- |
| Markers expire by time | A probe could not tell "committed and expired" from "never prepared" |
| A watermark of finished attempts in each frame's header | One attempt in doubt holds back all later markers of its gateway |
| The data commit waits for other traffic too | A read of the item through another gateway would wait for it |
| **A release without a reply or a log entry, which joins the next frame** (044333a) | Chosen |

A release waits up to 250 ms (500 ms in the runs below), a quarter of the age at which a marker is recovered.
The ledger's commit and the replies to commits
wait up to 10 ms, and only in clusters of up to 32 nodes. Beyond that they would occupy the gateway's window for their group,
which can be as small as two calls.

| Paired, for each operation | Frames before | After | Messages before | After |
| --- | --- | --- | --- | --- |
| Transaction, one client | 13.7 | 10.0 | 20.8 | 18.8 |
| Transaction, 32 clients | 2.48 | 1.94 | 15.2 | 12.9 |
| Item write of `purlane` at 3,000/s | 3.86 | 3.63 | 6.36 | 6.24 |

One client's median on tmpfs was 1.18 ms before and 1.11 ms after. CPU was 417 against 368 us with 32 clients, and equal for
`purlane`. These are single runs, the two clusters had different placements, and the second binary had ten minutes of other
changes. Nothing was measured between machines.

Recovering markers after twice the delay, to give a slow release more time, would have added a second to the end of a dead
coordinator's transactions, and was dropped. While it was in, seed 207 found an older bug: each migration restarted the delay,
so a marker on a leaf that migrated every 12 s outlived a delay of 14 s. A migrated marker is now recovered at once, and a
migrated intent after a quarter of the delay.

## The slower follower

A leader sent its entries to the second follower only with the heartbeat and after that follower's responses (entry 005). Under
load that is up to 100 ms of writes in one turn and one sync. Since 3bd4d1d it also sends them every 64 KB.

Puts from 16 clients, three clusters measured in turn for 2 s each, six rounds:

| Threshold | p99, ms | Median of p99 / p50 | Messages for each put |
| --- | --- | --- | --- |
| None | 3.7, 3.5, 2.5, 2.9, 2.7, 3.7 | 3.5 | 2.8 |
| **64 KB** | 2.5, 2.7, 3.3, 2.4, 1.9, 3.5 | 3.0 | 3.2 |
| 16 KB | 2.7, 2.5, 3.4, 2.2, 2.2, 4.2 | 3.1 | 3.4 |

CPU for each put did not differ. `purlane` at 9,000 item writes/s showed only noise: a read p99 of 8.4-10.9 ms without the
threshold and 6.0-13.4 ms with it.

## One client's transaction

Its participants are on all three nodes, and each node is a leader for one entry and a follower for another. The second entry
arrives while the log syncs the first, so a transaction probably waits for two syncs in sequence where a put waits for one.
That is reasoning, not a measurement. Delaying the leader's own sync by two hops would merge them, but needs a timer of about
100 us and gains at most one sync less two hops. It was not built.

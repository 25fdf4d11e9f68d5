# A lagging replica catches up from entries on disk

## Problem

Raft entries were kept only in memory, in an eighth of a shard's budget. A member that missed more got a snapshot of each affected replica. By calculation, that memory covers about three minutes of a 6 TB cluster at its peak,
after which a returning zone is copied whole.

## Options

Only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Retain the segments of the write-ahead log | They interleave all groups of a shard, in frames of at least 8 KiB. One lagging group would pin the writes of all. |
| Send the table files or keys that changed | An insertion and its deletion within one write buffer leave no tombstone, so a follower that stopped between them would keep the key. |
| Store the entries in RocksDB | Atomic with checkpoints, but each entry would pass the write buffer and compaction, while a third of the cluster is down. |
| One appended file for each replica | Needs an index of offsets, a scan or truncation at the start, and a rule for torn tails. |
| **Immutable files with random ids, listed by each checkpoint** | Chosen |

## Design

- **Every member spills**, since any of them can lead when the lagging one returns.
- **The checkpoint states which files are valid.** It first spills up to its applied index, and lists the files under the store's id. A start removes all others. That one rule covers files written after the checkpoint, an installed snapshot, a destroyed replica and a rolled-back directory.
- **Only applied entries are spilled**, so no later leader can replace one. Each tick asserts that, and that the files and the memory have no gap between them.
- **Raft still decides.** The leader builds the append that Raft would have built, from Raft's own progress for the member. The follower's term check, rejections and the window are unchanged. Raft's storage interface was not extended, because it asks for the term of any retained index synchronously.
- **The files are optional.** No error in them stops a node. A checkpoint waits for its files for at most 20 ticks. An unbounded wait would let a hung write of replaceable data stop checkpoints, and then client writes. A crash after that timeout can cost a snapshot.
- **The size limit is two thirds of the replica's disk space.** A snapshot then copies at most about 1.5 times the missed bytes. With a half, it could copy twice as much.
- **Free space** must stay above a tenth of the volume and twice the reserve. A tenth alone is not enough, because the reserve of a small volume is an eighth. The tenth is for compactions, so the size of the store replaces it where that is less. Without that, a small node on a volume that other programs had filled to 90% never spilled.
- **The rate** is that of [decision 089](089-paced-catch-up.md), with the node's share raised from 2 to 16 MiB/s while the receiver's storage is not near a backlog. At 2 MiB/s, an idle cluster would need over eight minutes for each GB. The factor was reasoned, not tuned.

## Measurement

Three one-shard nodes with `--memory 368MB` and 379 MB of items ran on tmpfs and four shared cores. One was paused for 60 s under 1,500 requests/s of `coppice bench purlane`, and missed about 71 MB of entries. Each build ran once. Both runs verified, with no failed call.

| | Before | After |
| --- | --- | --- |
| Snapshot bytes | 260 MB | 0 |
| Entries sent from disk | 0 | 23 MB; the others were in the leaders' memory |
| Time until fully replicated | 18 s | 10 s |
| Peak disk use of the returning node, from 498 MB | 779 MB | 587 MB |

The worst p99 of any second after the return was 7.4 ms with the new build. The old build ran beside a compiler, so its latencies and its 18 s are not comparable.

A zone of two of six one-shard nodes was paused for 120 s under 3,000 requests/s, with 607 MB of items on a disk. The logs that its peers kept for it reached about 290 MB for each copy, memory overhead included.
It received 170 MB from spill files, one snapshot of 13 MB, and the rest from memory. It was fully replicated after 11 s, and p99 was 10.2 ms in the first second and at most 7 ms afterwards, against 7.4 ms before the outage. This ran once, and verified.

One of 12 nodes, which held 162 MB, was stopped with SIGTERM for 60 s under 1,000 requests/s. Its peers kept 24 MB of entries in all, in memory, and sent no snapshot. p99 stayed under 10 ms during its return.

## Left

- Entries are durable for a lagging member only from the first checkpoint after their log began to spill. If the leader restarts before that, the member gets a snapshot, as it did before.
- A leader without the files sends a snapshot even if a follower has them.
- A running snapshot still needs its later entries in memory.
- Nothing was measured with data larger than memory, or with an outage of over a few minutes.

## Tests

`crates/replica/tests/cluster/spilled_entries.rs` has the directed cases, and `catch_up.rs` the process test. The simulator spills under all its faults, and damages files just before a machine returns. The planted bugs are
`uncommitted-entries-are-spilled`, `spilled-append-starts-at-its-chunk`, `spill-file-is-not-verified` and `checkpoint-omits-spilled-tail`.

## A bug that the simulator found

The first version assumed that the base of the log in memory always lies within the spilled range. If the file that spans that base was unreadable, the remaining files began after it, and an assertion stopped the leader.
One of 360 seeds showed that (351, on top of commit 3ae1edc6). The retained log now begins at the lower of the two bases. Seed 351 failed before that change and passes with it.
`test_follower_recovers_after_the_loss_of_any_one_spill_file` first passed without the fix, because the next tick removed all remaining files. It now lets a new leader read the file, since that one retains its whole log at first.
The planted bug is `retained-log-begins-at-its-first-spill-file`. The simulator's logs now get as little as 3 KB of memory, in place of 20 KB, so that more seeds spill.

That showed a second bug, in one of 300 seeds. A follower counted as in sync only if it had reached the base of the log in memory, so one that was a few milliseconds behind a small log kept its group under-replicated. The spilled entries now count too.

The process test failed once in seven runs, and its log showed snapshots between the two shards of the returning node. The first shard's report had ended the process's longer repair timeout, or made it a destination, while the second
still counted as down. A down shard is now not replaced until it has had as long to report as any node.

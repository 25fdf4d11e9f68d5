# A store of our own: the manifest, checkpoints and file lifetimes

## The problem

With data of ten times the memory, RocksDB's checkpoints, compactions and cold reads took 43 of a request's 142 µs.
About 8,000 lines around it worked against its design: they chose its compactions, parsed its tables for batched reads,
read each new table back to copy its keys, and patched damaged blocks in place. The simulator ran none of those lines.

`crates/store` replaces all of that. This entry covers the part above the tables. It runs with the hidden option
`--native-store`, and stays off until it can convert existing directories and has passed the same tests as RocksDB.

## Decisions

**The crate has no thread, clock or system call.** It uses a `Directory` trait, and merges and the scrubber advance in
steps. A server calls the steps on three threads, and pauses those threads inside the directory's reads and writes. The
simulator calls a random number of steps on each tick.

**The manifest is rewritten whole, into two alternating pairs of files.**

| Option | Why not |
| --- | --- |
| A log of edits, as RocksDB has | A truncated log looks like an older valid one, and it needs its own compaction. |
| Write a new file and rename it | It needs free space, so a full volume could not commit the removal of tables. |
| One pair of files, overwritten in turn | Between the two writes only one copy is intact, so a crash and one bad sector lose the store. |

A commit that fails for lack of space can still have reached one copy. The first design removed the job's tables at
once, and a start could then have chosen a manifest that lists removed files. Such tables now stay until the next commit
has succeeded. The same rule covers the files that a start finds unlisted: a newer generation that lists them can have
been unreadable only for a while.

**The tables are in `store/tables/`,** and not beside `store/`. Quarantine, its removal on a full disk, and salvage's
search for directories all name `store/`, and so work for both engines unchanged.

**The copy of the checkpoint metadata beside the log stays as it is,** with its pending file. Writing the copy only
after the manifest would save one sync, but that write could fail for lack of space after the checkpoint is committed.

**A snapshot names its spaces.** `Engine::create_snapshot` had no argument, and a RocksDB snapshot pins only overwritten
values. Here it pins whole files, so a copy of one replica that takes 20 minutes would have kept every file that any
replica of the shard had merged meanwhile.

**No file is patched.** A discarded block is a mark in the manifest, and a merge then rewrites the table. An unreadable
sector, a missing table on a full disk, and a table with a hard link from a backup therefore no longer stop the node or
cost the store. A snapshot keeps the table without the mark, so its reads keep failing instead of skipping the block.
With RocksDB, any open snapshot made overwritten keys count as lost too.

**An inspection starts at the block whose read failed,** and reports after every 64 blocks. A base table has up to
256 MiB, and a request would otherwise wait until all of it was read.

## The first comparison

Three nodes with two cores each, `--memory 1GB --direct-io` and 3 GB of data ran `purlane` once on each engine, right
after the fill, at commit b2755bff.

| Load | RocksDB | Native store |
| --- | --- | --- |
| 24,000 item writes/s | 111 µs for each request, of which 10 in the background | 113 µs, of which 16 in the background |
| Closed loop | 30,200 item writes/s | 20,000, with stalls of writes (p99 of 580 ms) |

The store was thus no gain yet. The likely cause is that eight checkpoints were 22% of so small a store, and so nearly
every round of merges rewrote all bases. The store now merges less often while the volume has ample space. A second
suspect is unmeasured: a store runs one merge at a time, and the paced merge of a slice does not speed up while that
store's checkpoint tables accumulate behind it.

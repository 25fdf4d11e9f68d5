# Converting RocksDB stores without RocksDB

## The problem

Directories of formats 1, 3, 4 and 8 must open whole after RocksDB is gone. A user has 18 GB on a 24 GB disk, so both stores
do not always fit. All replicas are converted at once by the same code, so one bug could lose every copy.

## Decisions

**The order of tables decides a key, and sequence numbers matter only within one table.** RocksDB's iterators compare sequence
numbers, and an ingested file takes its number from the manifest. Its point reads stop at the first level that has the key, so
that order must agree with the numbers, and our batched reader has relied on it since [620](620-own-table-reader.md). The order also
places a lost key, whose sequence number was in the damaged block. Range deletions are cut at the bounds that the manifest gives their file.

**The check is a full dry run of the merge.** It reads everything a second time, but one pass verifies each table's totals, finds
an unreadable format before anything has changed, and computes the space. An estimate from file sizes would have been wrong for small
entries: the key file repeats each key, so a store of format 4 can grow.

The checksum of keys uses RocksDB's `Hash64`, a preview of XXH3 that differs from the final one for every length. No crate has it, so it
is ported in 100 lines. The differential test has keys of every class of length, and a wrong hash refuses the store.

**Losses become damage of the new store.** The alternative was a list of lost keys in the manifest, with its own reports, failing reads
and discards. A table whose table file is missing already has all of that, and survives restarts. Only whole stores needed a field,
because a block without a key list can span stores that nothing else names.

**Earlier releases are kept out by a comparator's name.**

| Option | Result |
| --- | --- |
| Nothing | Format 3 has no copy of the metadata. It would find a log without a checkpoint, and quarantine both. |
| A constant RocksDB store whose metadata has the new version | This was the first design. Formats 4 and 8 compare that metadata with `log/checkpoint`, call the difference damage, and move the store aside. |
| `LOCK` as a directory | Every release stops, but with "Is a directory". |
| A manifest that names an unknown comparator | Every release treats RocksDB's `InvalidArgument` as an error of the environment, and prints the name. The name is a sentence. |

**The kept directory has a copy of the log.** The old store alone is of no use once the log has moved on. With the log it is a data
directory that the earlier release and `salvage` open. Salvage searches subdirectories for stores, and would have taken it for a
current node, so it skips that name.

**Bases have 64 MiB.** A step can free nothing before its base is durable, so the size of a base is the space that a conversion in
place needs. Later merges join neighbors.

## Measurements

A node of format 8 with 790 MB of `purlane` in two shards, on two cores, with the old files in the page cache and a development build: the check took 0.7 s and the copy
3.9 s. All 415,205 items were equal afterwards, and also when the earlier release was started on the kept directories. With 395 MB on a volume too small for both stores,
the node was killed four times during the conversion. The earlier release refused the directory after each kill, and all items were equal at the end.

## What went wrong

- The converter's tests made the first table that has neither blocks nor files. Reading it indexed an empty buffer and panicked. A
  real table of only range deletions that had lost both tails would have done the same.
- The marker of a salvage's overlay is in `store/`, and moved away with the exchange. The log would then have written through its
  links into the source. No caller converts an overlay yet, but the marker is now restored.
- Each entry can be freed only after its commit, and the steps of the dry run end at other keys than the real ones. The first bound
  added two steps for that, and asked for 370 MB for two shards. One step is enough.

## Limits

- The file system must exchange two names atomically. Without holes, or with hard links to the old tables, the check asks for more space.
- Format 8 could recover the keys of one damaged block without a `.metadata` file. The converter reports that block's range.
- A node does not listen while it converts. If it finishes more than 30 s after the others, the controller starts to rebuild its replicas elsewhere.
- Salvage still reads an unconverted directory with RocksDB. Converting its overlay works, but needs space for the whole store.

# Bug 24: A damaged index discarded the store

**Found** in [410](../decisions/410-repair-of-damaged-ranges.md), and shown by the independent test of earlier leads: one flipped bit on each of three stopped nodes ended the cluster.

**Cause.** RocksDB does not open a store with one unreadable index, and the node then replaced the whole store.

**Fix.** The start finds the data blocks by their restart points and checksums, and writes the index anew, byte for byte as RocksDB had. One flipped bit in the footer, the list of
metadata blocks or the properties is corrected by their checksums. Dropping the file would not do: a checkpoint's file spans every group.

That left wider damage to those parts, the range deletions, the MANIFEST, and an index beside a damaged data block. All of that is small, so it is now stored twice:

- Each table has a *metadata file* with everything after its data blocks. A start that fails restores those bytes.
- Each write and sync of the MANIFEST goes to two files. If the store does not open with the first, it is opened with the second.
- A `CURRENT` that names no manifest is pointed at the newest.

A table file that was missing, or cut within its data, still cost the store. If neither manifest opens it, the start now recreates that file from its metadata file, with zeros for the lost blocks.
Those fail their checksums, so they take the path of any damaged block: reported, logged as lost, and then discarded. Adjacent blocks share one report, and all share one sync. A salvage discards them at once, in its own copy.

The file's key range would not do as the loss, since a checkpoint spans every group. Nor would all its keys, since a counter is in every checkpoint of every replica. Only the keys that no newer file decides are lost ([bug 54](7054-sparse-blocks-lose-intact-keys.md)).

The new test of a truncated MANIFEST on a full disk found that a start which could not create its hard links went on without them, and so replaced the intact copy. It now fails instead, if the two files differ.

**Why it is safe.** No read of a recreated block succeeds before the record of its loss is synced, so a crash at any step leaves a file that is still short, or one with ordinary damage. The start allocates the whole file, so the discard cannot meet a full disk.
A salvage discards only after its last attempt to open the store, and no later process opens its copy. A metadata file has only bytes that passed the table's checksums, and a table's tail never changes. RocksDB also compares the table's unique id with the manifest. It acts on a manifest record
only after both files have synced it, so either file has every record on which a deletion or an acknowledgment depends. Whichever is read, the start still demands that all its tables exist and hold the last checkpoint.

**Left.** Damage to both copies costs the store: both manifests, or a table's tail and its metadata file. RocksDB has no call that removes a file from a manifest which it cannot open, and without a manifest
the order of the tables is unknown. A node also replaces a store that lacks over 32 tables, or the space to recreate one; a salvage reads that.
A table has no metadata file for a moment after it is written, nor on a full disk or after
the upgrade, until the scrubber's next pass. An unreadable sector or a hard link still stops the node once, so it needs a supervisor that restarts it.

**Cost.** A store in which most blocks are damaged now opens, and is repaired block by block, which is slower than its replacement was. The blocks of one read therefore share the delays that confirm their damage.
A second sync for each change of the MANIFEST, and the metadata files of [bug 54](7054-sparse-blocks-lose-intact-keys.md).

**Tests.** `lost_tables.rs`, `metadata_copies.rs` and `table_repair.rs` in `crates/rocksdb/tests/damage`, and the process test in `lost_tables.rs`. Three are expected to fail: a table that is missing with its metadata file, one that is missing on a full disk, and two truncated manifests. `test_missing_or_truncated_file_is_damage` now removes the metadata file too. The test of flipped bits no longer accepts a refused store. The tests of a store that must be refused now damage both manifests.

**Later: a limit.** The rest is not a fix that is missing. Take a store with a table that puts a key, and no valid manifest. In one execution that table is live. In the other, a compaction had merged it with the key's deletion, and the process
stopped before it removed the obsolete file. The files are the same, so a rebuilt manifest would either lose the item or resurrect it. Likewise, a table that is gone with its metadata file can have deleted any key of its range, or none.

The remedy is the replacement of the store, which the node does by itself while another replica is intact. If every replica has lost its store, the groups answer nothing, and a backup must be restored.
A table that is missing on a full disk takes the same path. That is a choice and not a proof: it costs a copy, and the old store is kept for a salvage until each group has an intact replica.

The three tests that were expected to fail now check that the damage is reported, and that the replaced store keeps its checkpoint state and asks for every key.

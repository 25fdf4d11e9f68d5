# Bug 24: A damaged index discarded the store

**Found** in [410](410-repair-of-damaged-ranges.md), and shown by the independent test of earlier leads: one flipped bit on each of three stopped nodes ended the cluster.

**Cause.** RocksDB does not open a store with one unreadable index, and the node then replaced the whole store.

**Fix.** The start finds the data blocks by their restart points and checksums, and writes the index anew, byte for byte as RocksDB had. One flipped bit in the footer, the list of
metadata blocks or the properties is corrected by their checksums. Dropping the file would not do: a checkpoint's file spans every group.

That left wider damage to those parts, the range deletions, the MANIFEST, and an index beside a damaged data block. All of that is small, so it is now stored twice:

- Each table has a *metadata file* with everything after its data blocks. A start that fails restores those bytes.
- Each write and sync of the MANIFEST goes to two files. If the store does not open with the first, it is opened with the second.
- A `CURRENT` that names no manifest is pointed at the newest.

**Why it is safe.** A metadata file has only bytes that passed the table's checksums, and a table's tail never changes. RocksDB also compares the table's unique id with the manifest. It acts on a manifest record
only after both files have synced it, so either file has every record on which a deletion or an acknowledgment depends. Whichever is read, the start still demands that all its tables exist and hold the last checkpoint.

**Left.** Damage to both copies costs the store, and so does a table file that is missing or cut within its data blocks. Its metadata file could recreate it as all damaged blocks,
but each of those is discarded and synced by itself, which is slow for a large file; that was not built. A table has no metadata file for a moment after it is written, nor on a full disk or after
the upgrade, until the scrubber's next pass. An unreadable sector or a hard link still stops the node once, so it needs a supervisor that restarts it.

**Cost.** A store in which most blocks are damaged now opens, and is repaired block by block, which is slower than its replacement was. The blocks of one read therefore share the delays that confirm their damage.
A second sync for each change of the MANIFEST, and the metadata files of [bug 54](7054-sparse-blocks-lose-intact-keys.md).

**Tests.** `metadata_copies.rs` and `table_repair.rs` in `crates/rocksdb/tests/damage`. `test_missing_table_file_costs_less_than_the_store` is expected to fail. The test of flipped bits no longer accepts a refused store. The tests of a store that must be refused now damage both manifests.

# Bug 170: a crash during a checkpoint and one damaged block cost a whole store

**Found by** the process test of a salvage after a kill under load, in 1 of 18 runs: the salvage skipped a store that "lacks the last checkpoint", and refused to go on.

**Cause.** If the block with the checkpoint's metadata is damaged while `checkpoint.pending` exists, the start could not tell whether the store has the old checkpoint or the new one.

**Fix.** Each table file that holds the metadata has its hash as a property, which is in another block. The start takes whichever of `checkpoint` and `checkpoint.pending` has the hash in the newest such file.

**Why it is safe.** The property is written and ingested with the metadata, so a match proves which checkpoint the store holds, and without a match the store is refused. That also refuses an outdated store
whose metadata is damaged, which used to open. The hash is gone only after the block was discarded. No discard starts between an ingestion and the rename of `checkpoint.pending`, in that process or
the next, so `checkpoint` is then the right one. A repeated write of `checkpoint.pending` no longer truncates it.

**Left.** A file of version 4 has no property, so this pair of faults still costs the store at the first start after the upgrade. With the fix, the process test passed 36 of 36 runs.

**Cost.** One hash of the metadata for each checkpoint.

**Tests.** `crates/rocksdb/tests/damage/checkpoint_crash.rs`, and `test_damaged_block_of_the_metadata_costs_no_store_after_a_crash_during_a_checkpoint`.

## Whether it failed that test

The run of 1 in 18 left no directory, and 107 further runs of the old build passed, so this is shown for the mechanism and not for that run. The checkpoint metadata holds unapplied Raft entries, and so any document
that a migration is copying. If the test picks that one, its flip lands in the metadata's block. About one kill in four also left `checkpoint.pending`. In directories of that test with such a kill, a flip of a document
that the metadata held made the old build skip the store with that message in 12 of 12 stores, and the new build in 0 of 7.

## Two tests that depended on placement

The test of that salvage, and the count of flipped bits under load, could damage a copy that a migration had made obsolete. Both checks now use a copy that is known to be live (`process/live_copies.rs`):

- On a stopped node, every copy of a document that neither the log nor the state has. After a kill under load, with documents in several leaves and groups, the salvage must refuse twice, and name
  exactly the tables that it names without the damage, plus the documents. Idle tables in every group make the second refusal independent of where the trades are.
- On a running node, every copy of a new document. If a leaf moves or a compaction runs meanwhile, the data is checked and the count is taken with nine further documents.

What changed in those tests:

- The salvage of the undamaged copy may name only the two tables of the trades, whose leaves the load can move at the moment of the kill. So the damage must add the documents, and nothing else.
  The test has twelve idle tables instead of three, because the trades and the documents now occupy more groups.
- Every set of nine documents must stay below the bound of repaired bytes. Only the two minimums wait for a set that is known to be live.
- `test_flipped_bits_in_split_and_migrated_leaves_lose_nothing_under_load` is removed. The test under load has its workload and its assertions, with higher minimums.

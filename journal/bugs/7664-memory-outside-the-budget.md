# Memory outside the budget

**Found by** the independent tests of limits, streams and the store. This bug is open.

**Symptom.** With keys of 2 KB, an idle node took twice its `--memory`. So did, by less, many readers of a stream, the read-ahead of compressed tables, and a mass expiry with ten indexes.

**Cause, from reading.** The tail of every table stays in memory, and its index has a whole key wherever a block ends within a hash key. Pages, decompressed blocks and lists of tombstones are not charged either.

**No fix was tried.** Each has to be charged before it is allocated, and a table's index needs a second level.

**Test.** `test_tails_of_a_table_with_long_hash_keys_take_under_a_fiftieth_of_its_size` is expected to fail.

# Bug 306: an inspection created the root of a deleted table again

**Found by** the simulator's seed 1221 at 906b11a8, as two owners of one key.

**Cause.** A group had purged a table, and its next leader's map still had it. Such a leader refuses requests, but an inspection created the missing roots regardless. No client could use that leaf, and the next map purged it.

**Fix.** An inspection creates roots only with a map that has the group's drop version.

**Test.** `test_inspection_with_an_outdated_map_creates_no_root_of_a_purged_table` in `crates/partition/tests/partition/transactions.rs`.

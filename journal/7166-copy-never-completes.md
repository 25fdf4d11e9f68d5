# Bug 166: a leaf under very large transactions does not move

**Found by** the independent test of the fix of bug 25. Ten clients updated items of 380 KB in transactions, about 110 MB/s on one leaf of 38 MB. It had not moved after 15 s, nor with commit 40d8802.

**Cause,** by reading. A chunk's growth is capped, so above that rate the copy is never complete, and neither the drain of intents nor the abort starts.

**Open;** no fix was tried. `test_migration_ends_although_each_round_trip_rewrites_more_than_the_largest_chunk` is expected to fail. Its control with a fifth of the writes passes.

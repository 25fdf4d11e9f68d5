# Bug 166: a leaf under very large transactions did not move

**Found by** the independent test of the fix of bug 25. Ten clients updated items of 380 KB in transactions, about 110 MB/s on one leaf of 38 MB. It had not moved after 15 s, nor with commit 40d8802.

**Cause.** A chunk grows with the writes of the last round trip, up to 8 MB. Above that rate the copy was never complete, and neither the drain of intents nor the abort started.

**Fix.** After 16 chunks at that limit, the source throttles the range to 2 MB of writes for each chunk (`migration/throttle.rs`), and keeps its chunks at the limit. A transaction is charged at its prepare, since many prepares
can precede the first commit. Other writes wait in order, and are not refused. The throttle lapses 2 s after the last chunk, and while the copy waits for `--migration-rate`.

The independent test's leaf then moved in 4.4 s, and no request failed.

**Why it is safe.** A throttled request has not been executed and holds nothing, like one that waits for a seal. Commits and releases are never throttled, and the throttle is only in memory.

**Cost.** Such a range takes about a fifth of the copy's rate until it is sealed.

**Tests.** `test_migration_ends_although_each_round_trip_rewrites_more_than_the_largest_chunk`, `test_migration_ends_and_refuses_no_throttled_write` and `test_throttle_ends_if_the_destination_does_not_answer`.

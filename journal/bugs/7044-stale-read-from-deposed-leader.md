# Bug 44: a deposed leader answered a read with the value from before an acknowledged transaction

**Found by** three independent tests: of client histories, of transactions, and a review of the barriers.

**Symptom.** After a partition of under a second, GetItem, BatchGetItem, TransactGetItems, Query and Scan returned the old value of an
item whose transaction had been acknowledged.

**Cause.** The read arrived with a follower's term confirmation, and waited for the intent. A new leader committed the intent. The old
leader recovered its own copy, got `Committed` from the ledger, and released it in an entry that could never commit. That unlocked the item in
memory without writing it. The read depended only on the item's last write, so it left at once.

**Fix.** Every end of a lock passes through `Intents::unlock_item`, which records the entry's index for the item's hash key
(`partition/src/intents/unlocks.rs`). Reads, validations and pages include that index in their barrier. The rule does not depend on why the
intent ended, so it also covers a release after `Expired`.

**Cost.** A read waits for the commit of an entry that has just unlocked an item of its hash key, or of one hash key in 1,024 others. A Scan waits for
the group's latest such entry.

**Tests.** `test_read_depends_on_the_entry_that_released_an_intent`. Builds with debug assertions also keep the exact uncommitted unlocks, and check each
read against them, so the simulator finds the planted bugs `read-omits-unlocking-entry` and `page-omits-unlocking-entry` without the rare order of faults.

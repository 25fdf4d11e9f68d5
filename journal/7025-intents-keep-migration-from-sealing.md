# Bug 25: a leaf whose intents always exceeded 8 MB never moved

**Found by** a reading of journal 320.

**Symptom.** Under overlapping large transactions, the seal waited for a small enough handoff, and the migration was aborted after 10 s, each time.

**Cause.** New prepares replaced the intents that ended.

**Fix.** Once a handoff has been too large for 1 s, prepares of its range vote `Conflict` for up to 2 s. Their coordinators retry, the intents drain, and the seal follows.

**Cost.** Transactions on such a range are delayed by one transaction's latency, or by 2 s if its intents cannot end.

**Test.** `test_migration_ends_although_overlapping_transactions_keep_its_handoff_too_large`.

**Not examined.** The writes that failed beside migrations after a bulk load (journal 441).

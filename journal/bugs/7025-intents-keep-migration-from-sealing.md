# Bug 25: a leaf whose intents always exceeded 8 MB never moved

**Found by** a reading of journal 320.

**Symptom.** Under overlapping large transactions, the seal waited for a small enough handoff, and the migration was aborted after 10 s, each time.

**Cause.** New prepares replaced the intents that ended.

**Fix.** Once a handoff has been too large for 1 s, prepares of its range vote `Conflict` for up to 2 s. Their coordinators retry, the intents drain, and the seal follows.

**Cost.** Transactions on such a range are delayed by one transaction's latency, or by 2 s if its intents cannot end.

**Test.** `test_migration_ends_although_overlapping_transactions_keep_its_handoff_too_large`.

**The writes that failed beside migrations after a bulk load** ([entry 320](../decisions/320-admission-after-bulk-writes.md)) did not reproduce in one attempt. Three nodes with `--memory 256MB --direct-io` were filled with 758 MiB, and at once served `purlane` at
2,000 item writes/s for 45 s, while `coppice admin migrate` moved two random leaves each second. The log took 51 MiB/s and the store had up to 33 sorted runs. No call failed, and every item verified.
The nodes refused 8,600 tries with `storage_backlog` over the fill and the run together, which the generator retried. Migrations still share that admission with clients' writes. The original size, 1 GB of memory and 9,000 writes/s, was not run.

# Bug 61: a renewed retry applied again to a recreated table

**Found by** the independent review of barriers and bounds.

**Symptom.** A write applied, and its table was deleted and created again. Attempt 2 got the recorded result 160 s later. Attempt 3, after another 160 s, applied to the new table.

**Cause.** A hit renewed the record, but not the deleted name that makes gateways look for it.

**Fix.** After a hit on a deleted table, the gateway has the controller renew the name, and answers only then (`node/src/write_lookups.rs`). Copying the record to the new table
would not cover a retry that arrives while no table has the name.

**Cost.** That retry needs the controller's quorum, and keeps the new table's retries on the slower path for another 320 s.

**Test.** `test_renewed_retry_never_applies_to_a_table_that_was_created_again`. In `test_retry_does_not_apply_again_to_a_table_that_was_created_again`, the name now expires one
lifetime after the retries, since expiring earlier was this bug.

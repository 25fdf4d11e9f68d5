# Bug 100: a migration never converged while failed conditions returned the item

**Found by** the independent test of transactions.

**Symptom.** A leaf with one item of 10 KB was still migrating after 40 s under optimistic locking with `ALL_OLD`.

**Cause.** Chunks grew only with the bytes of changed items. A failed condition changes no item, and logs a retry record that holds one.

**Fix.** The retry record of every plain write counts towards the next chunk, with the items of its result.

**Cost.** Chunks are larger under such a load.

**Test.** `test_migration_converges_while_failed_conditions_return_the_item`.

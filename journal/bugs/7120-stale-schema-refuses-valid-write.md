# Bug 120: a gateway with a stale map refused valid writes to a recreated table

**Found by** the independent test of the API.

**Symptom.** A table was created again with a sort key. A gateway with the old map refused two items with one hash key as duplicates, and a repeated token as a mismatch.

**Cause.** Both checks depend on the cached key schema, but neither error caused the second execution through the catalog.

**Fix.** Both do now, for reads too.

**Cost.** These two errors need the controller, like other errors about keys. Falling back to them would restore the bug, since a gateway that cannot reach the controller is the likeliest to have a stale map.

**Tests.** `test_keys_that_only_a_stale_schema_makes_equal_are_accepted` and `test_token_is_compared_under_the_current_schema`. `test_invalid_transactions_are_not_submitted` now expects that one catalog read.

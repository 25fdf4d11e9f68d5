# Bug 144: a retry was refused for its key, and its first attempt applied later

**Found by** the independent test of the fix of [bug 4](7004-refused-retry-of-an-applied-call.md).

**Symptom.** Attempt 1 of a plain write waited in a paused gateway. Attempt 2 got `ValidationException` for its key. The table was created again with keys that fit, and attempt 1 applied.

**Cause.** An invalid key was checked only against deleted tables, although nothing fences a delayed plain write.

**Fix.** An invalid key is treated like a missing table: with an attempt number above 1, the outcome is unknown.

**Cost.** An invalid write whose first attempt was throttled ends with 500, whose message names the key.

**Test.** `test_retry_is_not_refused_for_the_keys_of_a_table_that_can_be_replaced`.

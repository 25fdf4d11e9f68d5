# Bug 143: the retry of an applied transaction got a token mismatch

**Found by** the independent test of the fix of [bug 4](7004-refused-retry-of-an-applied-call.md).

**Symptom.** A transaction applied and lost its response. One of its tables was created again with other keys, which its item also fitted. The retry got `IdempotentParameterMismatchException`, even without a token.

**Cause.** The digest covers each key as the current schema encodes it, and a mismatch passed the check for earlier tries.

**Fix.** A mismatch is an unknown outcome if the request has no token, or is a possible retry and one of its tables has the name of a recently deleted one.

**Cost.** For 320 s after such a deletion, a real mismatch of a possible retry gets 500.

**Test.** `test_retry_is_not_refused_for_the_keys_of_a_table_that_can_be_replaced`.

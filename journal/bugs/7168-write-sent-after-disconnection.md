# Bug 168: a write was sent although its connection was known to be closed

**Found by** the independent review of the fix of bug 157, which caused it, by reading. No release had this bug.

**Cause.** A write that had waited for its table or for capacity was submitted first and withdrawn afterwards, so its first try applied.

**Fix.** It is not submitted once its connection is known to be closed.

**Limit,** from the independent review of this fix. A close that arrives in the same poll as the lookup's reply is seen just after the first try is sent, which is
[bug 3](../README.md#bugs). Polling the socket first would refuse the half-closed requests that bug 133 admits. Table operations are never withdrawn.

**Test.** `test_write_is_not_submitted_if_its_client_disconnects_during_the_table_lookup` in `api/tests/protocol/deadlines.rs`.

# Bug 121: an invalid key in a write to two tables got 500 for Ruby and PHP

**Found by** the independent test of the API.

**Symptom.** The first attempt of a batch or a transaction on two existing tables, with a missing or wrongly typed key, got `InternalServerError` until the SDK gave up.

**Cause.** Every unnumbered request is a possible retry, and the gateway assumed that the table had been replaced since an earlier try.

**Fix.** It now asks, as for [bug 4](7004-refused-retry-of-an-applied-call.md).

**Cost.** One more call before such an error.

**Test.** `test_table_error_is_reported_only_if_no_try_applies`.

# Bug 123: a key that does not fit its table did not cancel its transaction

**Found by** the independent test of clients.

**Symptom.** `ValidationException` without reasons. DynamoDB cancels a write or read transaction with `ValidationError` at the action's index if its key is missing, too long or of
the wrong type, and reports `ValidationException` only for an empty value. The sources are observations of DynamoDB by others: dynamodb-conformance's pull requests
[46](https://github.com/paritysuite/dynamodb-conformance/pull/46) and [60](https://github.com/paritysuite/dynamodb-conformance/pull/60),
[ExtendDB's 211](https://github.com/ExtendDB/extenddb/pull/211) and [Dynoxide's issue 19](https://github.com/nubo-db/dynoxide/issues/19).

**Cause.** The first schema error ended the whole request.

**Fix.** Both operations collect the errors of all keys into a cancellation. Like any schema error, it is reported only after the table was looked up in the catalog, and for a
retry only after the earlier tries are fenced.

**Cost.** None.

**Test.** `test_key_that_does_not_fit_the_schema_cancels_its_transaction_unless_it_is_empty`.

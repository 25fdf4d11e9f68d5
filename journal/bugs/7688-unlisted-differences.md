# Requests whose result differs from DynamoDB

**Found by** the independent test of connectors. This bug is open.

**Symptom.** Thirteen requests differ. Those that an application could notice: an index's own `WarmThroughput` ([since fixed](7686-index-reports-a-false-warm-throughput.md)) and `attribute_type` of a value are refused, an empty index key in a transaction cancels it instead of failing its validation, and a Query that reaches `Limit` at its last possible key has a `LastEvaluatedKey`. Most others accept what DynamoDB refuses. The expected results come from its API reference and from other projects' tests.

**Cause, from reading.** Each has its own, in `api/src/operations`.

**No fix was tried.** Each should match DynamoDB, or be listed as a deliberate difference.

**Test.** `test_attribute_type_accepts_a_value` and `test_query_that_reaches_its_last_possible_key_has_no_last_evaluated_key` are expected to fail.

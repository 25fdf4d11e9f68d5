# Requests whose result differed from DynamoDB

**Found by** the independent test of connectors, with thirteen requests. One was [an index's `WarmThroughput`](7686-index-reports-a-false-warm-throughput.md).
No run against DynamoDB was possible. The expected results come from its API reference and from the tests of other projects: ScyllaDB's Alternator, dynoxide and minidyn, among others.

## Seven now match DynamoDB

| Request | Before | Cause and fix |
| --- | --- | --- |
| `attribute_type(:value, :type)` | Refused | The binder required a path. Evaluation always handled a value, also in release 0.2.0, so no format gate is needed. |
| A Query of a table reaches `Limit` at the last key that its condition allows, or the table has no sort key | It had a `LastEvaluatedKey` | The page only knew that its limit was reached. An index keeps the key, because its keys can repeat. Such a key is still accepted as `ExclusiveStartKey`, since an earlier release can have returned it. |
| A Scan of a global index filters on an attribute that is not projected | Refused | The rule of Query was applied to Scan. The attribute now counts as missing. |
| A transaction puts or sets an empty value for the key of an index | Canceled | Only the table's keys were checked. It now gets `ValidationException`. |
| GetShardIterator with a shard id in DynamoDB's form | `ValidationException` | Its last part was parsed as 16 bits. It now gets `ResourceNotFoundException`. |
| An index of an on-demand table has `ProvisionedThroughput` | Stored and reported | It was not checked, in CreateTable or UpdateTable. Zeros, which tools send, are still accepted. |
| BatchGetItem with `AttributesToGet` for one table and an expression for another | Accepted | Each table was checked alone. |

**The obvious fix for the transaction is wrong.** A check before its submission would refuse the repetition of a token that committed before the index existed.
So the transaction runs as before, and only its cancellation is reported differently, once the catalog has confirmed the index. If the catalog is unavailable or the node does not know the index yet, the client gets the cancellation.

**Cost.** A transaction looks up the key attributes of its tables' indexes in each action.

## Five are deliberate

They are now in [the manual](../../docs/reference/compatibility.md#differences). Each accepts a request that DynamoDB refuses, so no application that works there can notice it.
The test's script expects DynamoDB's result for four of them. That was right only while they were unlisted.

| Request | Why it stays |
| --- | --- |
| A table name as `ResourceArn` | The guide to imports uses it, and the account and the region of an ARN mean nothing here. |
| CreateTable with a disabled stream and a view type | The view type selects nothing, and a refusal would only break definitions that release 0.2.0 accepts. |
| UpdateTable with the current throughput | A client without an invocation id would get an error for the retry of a change that was applied. Time to live has the same rule. |
| 7.2 counts 2 bytes, not 3 | Each stored item has its size in its header, and an update adjusts that by a difference. Another rule would make those sizes wrong, and put stored items above the limit. |
| UpdateItem creates an item of exactly 400 KB | DynamoDB's documented limit allows it. Its overhead for each action is undocumented, and would refuse updates of stored items. |

A filter on a local index also differs deliberately: it reads the table, as the guide of release 0.2.0 promises.

## Tests

`test_query_pages_in_both_directions` in `api/tests/protocol/pages.rs`, and in `tests/clients`: `test_attribute_type_accepts_a_value`, `test_query_of_a_table_without_a_sort_key_has_no_last_evaluated_key`,
`test_scan_filter_sees_no_attribute_that_a_global_index_does_not_project`, `test_empty_index_key_invalidates_a_transaction_unless_its_token_has_committed`,
`test_only_the_index_of_a_provisioned_table_has_a_throughput`, `test_batch_cannot_mix_parameter_styles_across_tables` and `test_each_iterator_type_starts_at_its_record`.
The first test, and `test_invalid_index_keys_are_refused`, had each asserted one of the differences.

**A fault of that fix.** Its independent test found that an update which keeps an old item's empty index key, and is valid, got `ValidationException` whenever its condition was false. That ends a loop of optimistic locking.
An update now gets that error only if its leader has rejected it as invalid (`test_update_that_keeps_an_empty_index_key_reports_its_false_condition`).

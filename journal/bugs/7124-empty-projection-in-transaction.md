# Bug 124: TransactGetItems returned an empty `Item` for a projection that selects nothing

**Found by** the independent tests of the release build.

**Symptom.** `[{"Item": {}}]`, where DynamoDB answers `[{}]`. GetItem and BatchGetItem do return the empty item. Both were observed on DynamoDB in
[ExtendDB's pull request 81](https://github.com/ExtendDB/extenddb/pull/81) and [Dynoxide's issue 53](https://github.com/nubo-db/dynoxide/issues/53); DynamoDB was not run here.

**Cause.** TransactGetItems shared GetItem's rule.

**Fix.** It omits an empty projection.

**Cost.** As in DynamoDB, such an item cannot be told from a missing one, unless a key attribute is projected.

**Test.** `test_read_transaction_omits_an_item_without_projected_attributes`.

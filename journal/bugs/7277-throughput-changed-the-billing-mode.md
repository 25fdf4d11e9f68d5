# Bug 277: UpdateTable changed the billing mode without being asked

**Found by** the independent test of clients. UpdateTable with only `ProvisionedThroughput` succeeded on an on-demand table, which DescribeTable then reported as `PROVISIONED`.
According to two public test suites, DynamoDB refuses that request.

**Cause.** A missing `BillingMode` meant `PROVISIONED`, which is right only for CreateTable.

**Fix.** Without `BillingMode`, the update requires a provisioned table. The catalog checks that in the same step, so a stale map has no effect, and a refusal changes nothing.

**Cost.** Frames of version 7 have one more table change, `RequireProvisionedMode`. Nothing stored changes. `test_description_shows_every_change` sent such a request, and now names the mode.

**Test.** `test_throughput_without_a_billing_mode_changes_only_a_provisioned_table` in `crates/api/tests/protocol/tables.rs`.

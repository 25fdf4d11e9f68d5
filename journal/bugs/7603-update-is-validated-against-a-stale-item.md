# Bug 603: an update was validated against an item that lacked an acknowledged transaction

**Found by** the independent test of answers to clients, and by the test of suspected causes.

**Symptom.** After a transaction's acknowledgment, 54 of 300 valid updates were refused for an index key, 52 of 300 invalid ones applied, and a rejection returned the item without the transaction. Without any index, 8 of 60 valid transactions were refused for their size.

**Cause.** The commit reaches an item up to 10 ms after the acknowledgment. The escrow admitted a commuting update meanwhile, and index keys and sizes were computed from the stored item.

**Fix.** An update waits for the intents of its item while the table has an index or a stream, and a prepare waits if their outcomes can decide the size limit. [Bug 602](7602-update-passes-an-acknowledged-transaction.md) has the same cause, and its entry has the options and the cost.

**Tests.** `partition/tests/partition/write_order.rs`, with the planted bugs `feed-allows-shared-updates` and `size-limit-ignores-prepared-updates`.

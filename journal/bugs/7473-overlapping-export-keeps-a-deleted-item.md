# Bug 473: an overlapping incremental export kept a deleted item

**Found by** an independent test, before any release.

**Symptom.** An item was created before the table's import time and deleted after it. An incremental export that began before its creation left it in the table, and the command succeeded.

**Cause.** The import allowed overlaps, on the wrong guess that an export has the last state of every item that changed in its period. DynamoDB writes no record for an item that is both created and deleted in it.
That rule is from memory of its documentation, and was not checked against the service. The fix is right under either rule.

**Fix.** An export must start exactly at the table's time. After a failure, only an export with the same end follows, because the table may have items from that end.

The same test showed that a lost quote could join three CSV rows into one item. Text after a closing quote is now an error.

**Tests.** `test_incremental_exports_apply_only_without_a_gap_and_in_order`, and `test_invalid_file_names_the_cause` in `csv_rows.rs`.

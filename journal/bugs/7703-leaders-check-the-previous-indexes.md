# Leaders checked writes against the previous indexes after UpdateTable

**Found by** the independent test of clients.

**Symptom.** On 131 groups and without a fault, 18 of 20 writes that directly followed UpdateTable were judged wrongly. After an index's deletion, a valid put got a `ValidationException` that named that index. After a creation, an item with an invalid index key was accepted. On five nodes, a pause of 0.7 s did the same.

**Cause.** A leader validates with its own map, and UpdateTable did not wait for the leaders. Small clusters hid that by accident, because the statistics in the response ask every group, but only up to 128 groups.

**Fix.** UpdateTable waits until its node's map shows that the new index's start barrier is complete and that no index is still being dropped. Both need every group. As for a stream, it waits for at most 2 s, so that one lost group does not block table operations.

**Tests.** `test_index_deletion_returns_once_every_group_has_it`. The wait after a creation has no test in this repository. The independent check of a record of requests made 505 index changes under 115 faults, without a violation.

**Cost.** UpdateTable of an index takes a few rounds of marks, and 2 s while a group is unavailable.

## A group that is cut off for over 2 s

UpdateTable then reported the table as `ACTIVE`, although that group still judged writes by the previous indexes.

**A wrong guess** was that the feed version in each write would close this. Every frame already has its sender's map version, and a node that sees a newer one fetches it. So a leader stays behind only if its gateways are cut off with it,
and then no message has the change. Such a group must keep serving, because writes are promised to go on without the controller. Failing UpdateTable instead would let one lost group block the deletion of any index.

**Fix.** The table is `UPDATING` until every group has the change, as it is for a stream. The hidden table of a deleted index names its table in a tag, so no other table's status changes, and no format does.

**Tests.** `test_index_change_is_pending_until_every_group_has_it` and `test_table_is_updating_while_a_group_may_check_writes_against_a_deleted_index`. The first fails without the tag, and the second without the status.

**Cost.** DescribeTable looks at each table of the map. A node whose map lags shows `UPDATING` for that long. **What remains.** A client that does not wait for `ACTIVE` can still meet the previous indexes, so `test_write_that_follows_the_creation_of_an_index_is_checked_against_it` is expected to fail. A controller of release 0.2.0 sets no tag.

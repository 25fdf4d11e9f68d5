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

**Cost.** DescribeTable looks at each table of the map. A node whose map lags shows `UPDATING` for that long. A controller of release 0.2.0 sets no tag.

## A success that the leaders did not know

A client that did not wait for `ACTIVE` still met the previous indexes after a 200. The leader cannot refuse, since it has the same input whether or not an index has changed. The node that answers UpdateTable can.

**Fix** (`api/src/operations/index_changes.rs`). If the rounds have not reached every group after 2 s, the node walks the table's keys, and each owner confirms that it has logged the feed version. If one does not within the request's 5 s, UpdateTable gets 500.
The objection above was mistaken: the change stays stored, so a lost group blocks no deletion. A retry with the same id gets the recorded result and waits again.

The first wait also trusted the node's own map. One that preceded both the creation and the deletion of an index showed no unfinished change, so the node now asks the controller for its version first.

| Option | Why it was not chosen |
| --- | --- |
| Fail whenever the rounds are late | They need every group, so any lost group, a full disk or a large cluster would fail the change of any table. |
| Give each leader a lease on its map | Writes would stop without the controller. |

**Tests.** `test_index_change_succeeds_only_if_every_owner_of_the_table_confirms_it`, and `test_write_that_follows_the_confirmation_of_an_index_is_checked_against_it`, which replaces the expected failure.
That one sent its change to the catalog and so had no UpdateTable that could fail. The new one keeps its partition and its write, and requires that the cut-off leader confirms nothing.
`test_index_deletion_returns_once_every_group_has_it` now gives its frozen map the version of the deletion.

Both new tests fail without the fix. On five real nodes with two down, four tables with a quorum got 200 after 2.5 s and refused an invalid key at once. Four without one got 500 after 5 s.

**Cost.** Each change of an index takes one more call to the controller, and after 2 s about one to each owner of the table. Writes do no new work.
While a group of the table is unavailable, UpdateTable of an index fails after 5 s although it applies, so an application that repeats it with a new id is told that the index exists, or does not.

**What remains.** The request is a message of format version 10. Until an upgrade from 0.2.0 is finalized, UpdateTable succeeds after 2 s with the status `UPDATING`.

`test_index_change_fails_without_an_owner_of_the_table_before_an_upgrade_is_finalized` shows that, and is expected to fail.

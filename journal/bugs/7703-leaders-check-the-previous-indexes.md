# Leaders checked writes against the previous indexes after UpdateTable

**Found by** the independent test of clients.

**Symptom.** On 131 groups and without a fault, 18 of 20 writes that directly followed UpdateTable were judged wrongly. After an index's deletion, a valid put got a `ValidationException` that named that index. After a creation, an item with an invalid index key was accepted. On five nodes, a pause of 0.7 s did the same.

**Cause.** A leader validates with its own map, and UpdateTable did not wait for the leaders. Small clusters hid that by accident, because the statistics in the response ask every group, but only up to 128 groups.

**Fix.** UpdateTable waits until its node's map shows that the new index's start barrier is complete and that no index is still being dropped. Both need every group. As for a stream, it waits for at most 2 s, so that one lost group does not block table operations.

**Tests.** `test_index_deletion_returns_once_every_group_has_it`. The wait after a creation has no test in this repository. The independent check of a record of requests made 505 index changes under 115 faults, without a violation.

**Cost.** UpdateTable of an index takes a few rounds of marks, and 2 s while a group is unavailable.

**What remains.** A leader that gets no map for over 2 s and still gets writes can judge them by the previous indexes. Closing that needs the feed version in each write, which is a new message.

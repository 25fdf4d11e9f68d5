# Bug 58: a DeleteTable's retry deleted the next table of that name

**Found by** the independent test of the API.

**Symptom.** A DeleteTable applied and lost its response. The table was created again, other clients sent 66,000 refused CreateTable calls, and the retry deleted the new table.

**Cause.** The controller kept its call records in a ring of 65,536, on the assumption that no catalog sees as many calls in five minutes.

**Fix.** The ring is a queue, and a record is dropped only after one leader has seen it for its whole lifetime (`controller/src/controller/call_records.rs`). A full queue
refuses new table operations instead of forgetting old ones. The slots of the old ring are the first positions of the queue, so nothing is migrated.

**Cost.** Above about 3,000 table operations a second, sustained for five minutes, they get `ThrottlingException`.

**Tests.** `test_records_expire_by_age_whatever_their_count`, `test_full_queue_refuses_until_records_expire`, and `test_records_of_versions_3_and_4_answer_their_retries_and_expire`,
which succeeds the test of the ring.
The first fails if the queue drops its records beyond 65,536, as the ring did.

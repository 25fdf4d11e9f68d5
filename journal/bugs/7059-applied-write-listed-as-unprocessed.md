# Bug 59: a batch's retry listed an applied write as unprocessed

**Found by** the independent test of the API.

**Symptom.** A batch wrote to two tables and lost its response. One table was deleted and created again. A gateway with an old map answered the retry with that table's
write in `UnprocessedItems`, so the caller applied it again.

**Cause.** "The table was deleted" describes one try, and `write_batch` took it to describe the call.

**Fix.** For a possible retry, that result beside any other makes the batch's outcome unknown. The next retry resolves the new table and finds the records.

**Cost.** One more retry in that case.

**Test.** `test_retry_lists_no_write_to_a_deleted_table_as_unprocessed`.

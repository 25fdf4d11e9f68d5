# A stalled stream archive makes a node refuse large writes to other tables

**Found by** the independent test of streams. This bug is open.

**Symptom.** The archive's S3 server stopped answering while 200 consumers read archived records from one node. That node then refused 142 of 187 PutItem requests of 100 KB to a table without a stream. GetRecords blamed an unavailable replica group.

**Cause, from reading.** `read_object` reserves each block from the limit that all requests share, and holds it for the whole 5 s. `read_block` then reads the stream's horizon after the deadline, and that error replaces the archive's.

**No fix was tried.** Reads of the archive need a fraction of the limit, and should keep their own error.

**Test.** `test_read_from_a_stalled_archive_reports_the_archive` is expected to fail, and shows only the wrong error. The refused writes have no test yet, because the API's test backend serves no streams.

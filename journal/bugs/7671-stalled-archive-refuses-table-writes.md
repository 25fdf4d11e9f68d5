# A stalled stream archive makes a node refuse large writes to other tables

**Found by** the independent test of streams.

**Symptom.** The archive's S3 server stopped answering while 200 consumers read archived records from one node. That node then refused 142 of 187 PutItem requests of 100 KB to a table without a stream. GetRecords blamed an unavailable replica group.

**Cause.** `read_object` reserved each block from the limit that all requests share, and held it for the whole 5 s. `read_block` then read the stream's horizon after the deadline, and that error replaced the archive's.

**Fix.** Reads of the archive share a quarter of that limit. Further ones wait for it without any memory, until their deadline, so a healthy archive refuses none. A failed read of the horizon keeps the archive's error.

**Tests.** `test_readers_of_a_stalled_archive_leave_memory_for_large_writes`, and `test_read_from_a_stalled_archive_reports_the_archive`, which was expected to fail.

**Cost.** With the least memory, a node fetches at most 6 MB of blocks at once.

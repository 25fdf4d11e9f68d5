# A healthy shard withheld its earlier records

**Found by** the independent test of clients and streams.

**Symptom.** Two of six nodes were killed, and all shards of a stream kept their quorums. If the lost group had the stream's samples, a consumer that was more than a page behind got `ThrottlingException` until the quorum returned.
If it had the table's root, no shard returned any record. No record was lost.

**Cause.** `ShardReader` failed a page on the error of a read that it could do without. A full page reads a sample only to advance its `resolved`. The watermarks of the root group have a stored substitute, which was tried only after that group had answered.

**Fix.** Both reads get 0.5 s. A full page without a sample keeps the `resolved` of its cursor, which is always safe for P17. Without the root group, the reader scans up to the latest sample, or reads the archive.
It returns such a page only if it has records or ends the shard, so it still never reports that nothing is new when it cannot tell. Otherwise it goes on waiting for the root group.

**Rejected.** Ignoring the two errors would not do. A group without a quorum answers only at the deadline that all reads of the request share, which leaves no time for the substitute, and would allow one page in 5 s.

**Tests.** The simulator's `test_shard_returns_a_full_page_while_the_group_of_its_samples_has_no_quorum` and `test_shard_returns_its_earlier_records_and_no_empty_page_while_the_root_group_has_no_quorum` failed before the fix.
`test_unavailable_root_group_gives_the_sampled_records_and_no_empty_page` and `test_full_page_keeps_the_resolved_timestamp_of_its_cursor_while_the_samples_are_unavailable` cover immediate refusals, the archive and the cursor.

**Cost.** During such an outage a page takes 0.5 s longer. While a sample takes over 0.5 s to read, a consumer that is behind gets no new resolved timestamp.

**Limits.** The guide states them. Nothing else shows that a shard is complete, so without the root group the records after the latest sample wait, and without the samples too, all that are not archived.
`TRIM_HORIZON` and `AT_TIMESTAMP` read the horizon and the samples to find their position.

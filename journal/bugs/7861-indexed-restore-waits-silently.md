# A restore of an indexed table waited silently beside an unavailable group

**Found by** the independent test of the operator's tools. It came with the fix of bug 635.

**Symptom.** With any data group without a quorum, the restore showed its last phase for as long as the outage lasted, and never failed.

**Cause.** One unavailable group stops the watermarks of all indexes. The wait for them has no timeout, since a backlog can have any size, and it set no phase.

**Fix.** The wait has a phase, and pings all data groups every 10 s. One that does not answer ends the run with its id, so the job fails after five runs, as the manual says.

**Test.** `test_restore_of_an_indexed_table_names_an_unavailable_group_and_fails`.

**A lead that was no bug, by reading.** `recover-group` also rebuilds the indexes of a running restore's tables, which can then be published while such an index is backfilling.
It has the status `CREATING` and refuses reads until it is complete, like every other index after a recovery.

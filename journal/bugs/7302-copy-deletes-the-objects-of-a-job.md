# Bug 302: a copy of a cluster deleted the temporary objects of the original's restore

**Found by** an independent test of the operator's tools. A cluster was copied during a restore, and both were started. The original's restore failed with `the object .../temporary/ID/ID, or its bucket, is missing`.

**Cause.** The job's state names its temporary directory, which also names its leases. Both clusters had that state, and the first to finish deleted the objects and the leases of both.

**Fix.** The state records the identities of some nodes, as a backup's does. A coordinator that finds none of them in its cluster stores a new temporary directory before it runs the job.
Each run sorts the log again anyway, so the job continues on both clusters. The state of an earlier release records no nodes, and gets a new directory if the coordinator has ever changed its address.

**Cost.** The start of a restore or export asks up to eight leaders for their identities, for at most 1 s. A coordinator that is not recorded first asks the leaders of all data groups.
A cluster whose nodes all move during a job leaves the earlier temporary objects and lease, which delays the retention's deletions until it expires after a day. Without a backup to that source, they stay.
The job's JSON state has one more optional field.

**Limit.** As for a backup, a block-level copy with the same addresses and machine ids looks like a restart.

**Tests.** `test_copy_at_new_addresses_keeps_the_objects_of_the_originals_job` and `test_copy_at_the_same_addresses_keeps_the_objects_of_the_originals_job` in `crates/sim/src/backup/tests/jobs.rs`.
`test_restore_that_loses_its_coordinator_deletes_the_objects_of_both_runs` shows that a failover leaves nothing.

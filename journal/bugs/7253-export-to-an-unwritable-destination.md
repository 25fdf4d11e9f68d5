# Bug 253: an export to a regular file showed no error while it retried

**Found by** an earlier test of the operator's tools. An export whose `--destination` was a regular file seemed to hang; it failed only after 71 s.

**Cause.** The first write to the destination was that of a task. A failed write counts as transient, so the task ran 20 times in each of the job's five runs. No other job could start meanwhile.

**Fix.** The request writes the export's `_started` object before it starts the job, and returns that write's error. This covers every destination that the receiving node cannot write.

**Cost.** An export that is requested during an outage of its destination fails instead of waiting. A failed export leaves an empty `_started` object.

**Tests.** `test_export_to_an_unwritable_destination_starts_no_job` in `crates/sim/src/backup/tests/jobs.rs`.

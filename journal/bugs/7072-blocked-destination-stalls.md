# Bug 72: A blocked destination stalled the backup without a report

**Found by** the independent test of backups. With a volume that blocks `open`, the status named no problem, and a backup to another directory never started.

**Cause.** Requests to a directory had no timeout, and the coordinator reported and stopped only between rounds.

**Fix.** Every request has a timeout of 45 s, and one location can block at most 100 threads. The coordinator ends as soon as its backup stops. The status derives a stall from the age of the last round and of the latest point.

**Cost.** None.

**Test.** `test_blocked_request_has_a_timeout` in `crates/object-store`, and `test_blocked_destination_is_reported_and_does_not_delay_the_next_backup` in `crates/sim/src/backup/tests/`.

# Bug 9: A full disk left a gap without a report

**Found by** a reading of the code, then the independent test of backups. A full disk made 67 s unrestorable although the destination was reachable, and the status named no problem.

**Cause.** A group dropped its change log at once, and the backup's own state was refused like a client's write.

**Fix.** A log that was archived within 30 s is kept, since the next round frees it, and the backup's state may use the disk's reserve. The status explains a dropped log. Loaded tables need [no scan](7065-empty-imported-table.md) any more.

**Cost.** During an outage on a full disk, the points take about 20 MB of the reserve a day.

**Test.** `test_backup_advances_on_full_disks` and `test_changes_that_are_dropped_in_an_outage_are_reported_as_the_cause_of_the_gap` in `crates/sim/src/backup/tests/`.

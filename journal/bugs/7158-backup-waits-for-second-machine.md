# Bug 158: On two machines, a backup recorded no second while one was down

**Found by** the independent test of the backup's fixes. A backup that started while the other machine was down or draining never became restorable.

**Cause.** The [clock of the points](7006-fast-clock-mislabels-times.md) had no value until another machine answered.

**Fix.** If fewer than three machines are up and no other answers, the clock keeps its estimate, which starts as the local wall clock.

**Cost.** None. Two machines have no majority of clocks anyway.

**Test.** `test_backup_starts_on_two_machines_although_the_other_clock_is_unreachable` in `crates/sim/src/backup/tests/`.

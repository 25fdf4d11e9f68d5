# Bug 167: a restore beside a running backup advanced only once in each round

**Found by** the simulator: in seed 153, five restores took over their 180 s. The fix of bug 65 caused it, and no release had it.

**Cause.** A job may fill a quarter of a group's change log, and then waited out the pause between two rounds. That bounds a group at 256 MB in 5 s, and the simulator's at 5 KB.

**Fix.** A mark says whether its log is backlogged, and the next round then starts after a tenth of the interval.

**Test.** `test_restore_beside_a_backup_does_not_wait_a_round_interval_for_each_backlog` in `crates/sim/src/backup/tests/`, and seed 153 in `sim/tests/regression-seeds.txt`.

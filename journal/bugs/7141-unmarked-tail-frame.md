# Bug 141: A kill after an idle checkpoint made a current disk rejoin

**Found by** the independent test of the fix of [bug 11](7011-damaged-log-frame.md). With one peer down, all groups then waited for it.

**Cause.** The empty frame after the last records did not move the restart marker. A checkpoint that began after it started recovery beyond the marked frame.

**Fix.** That frame moves the marker like any other. The marker says that it is empty, so that its loss is no damage.

**Cost.** None.

**Test.** `test_restart_right_after_the_checkpoint_of_an_idle_log_is_current` in `crates/storage/tests/suite/restart_marker.rs`.

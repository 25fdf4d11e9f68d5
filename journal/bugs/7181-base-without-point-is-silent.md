# Bug 181: The status showed no problem for a base without a point

**Found by** a reading of the code, and confirmed in the simulator. While the other machines answered no query of their clocks, a new backup stayed unrestorable and named no problem.

**Cause.** A stall was measured from the latest point, and there was none.

**Fix.** It is measured from the adoption of the base until that has a point, and its text names the clocks among the causes.

**Cost.** None.

**Test.** `test_base_without_a_point_is_reported` in `crates/sim/src/backup/tests/`.

# Bug 285: a restore spread one table at a time

**Found by** the simulator, after other fixes had changed its schedules. In seed 1675 the restores exceeded their 180 s, and one of 30 tables reported no progress for 70 s.

**Cause.** Before it loads a table, a restore migrates the table's empty ranges to other groups. Each migration makes a paced pass over its source's retry records, which took 1-5 s there.
The tables waited for each other, although the pace is that of each root group alone.

**Fix.** Up to 32 root groups spread their tables at once. Each sends no more ranges at a time than before. The seed's restores take 74 s, with its limit and workload unchanged.

**Test.** Seed 1675 in `sim/tests/regression-seeds.txt`.

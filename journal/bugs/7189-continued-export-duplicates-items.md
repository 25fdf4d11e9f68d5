# Bug 189: A continued export left items twice in its directory

**Found by** the independent test of the fix of [140](7140-job-tasks-exceed-memory.md), which caused it. The manifest was right, but `data/` had 34,128 of 30,000 items.

**Cause.** The size of a task followed the coordinator's cache. A successor with another size divided the table differently, so its files had other names.

**Fix.** The job stores the size before its first task.

**Cost.** None.

**Test.** `test_export_that_continues_on_larger_caches_writes_each_item_once` in `crates/sim/src/backup/tests/`. It is the simulator's first export. An export names a data file by its content, so that a repeated task writes the same object again. The simulated store's check that no name is used twice therefore exempts such a file if its content is equal.

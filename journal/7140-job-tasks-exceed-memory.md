# Bug 140: The tasks of a job are outside the memory budget

**Found by** the independent test of the operator's tools. A restore took nodes with `--memory 256MB --direct-io` to 320 MB, and to 397 MB with full caches.

**Cause.** A task holds 16-32 MB of blocks, their decoded records and its output, and nothing charges that to the budget.

**Fix.** None; the bug is open. A fix must take each task's memory from the item cache, and make the tasks smaller where the cache is smaller than one of them. The sort's fan-in depends on that size.

**Cost.** None.

**Test.** `test_task_takes_the_memory_for_its_blocks_from_the_cache` in `crates/sim/src/backup/tests/` is expected to fail.

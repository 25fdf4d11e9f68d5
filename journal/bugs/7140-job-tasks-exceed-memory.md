# Bug 140: The tasks of a job were outside the memory budget

**Found by** the independent test of the operator's tools. A restore took nodes with `--memory 256MB --direct-io` to 320 MB, and to 397 MB with full caches.

**Cause.** A shard ran up to eight tasks, each with 16-32 MB of blocks, their decoded records and its output, and nothing charged that to the budget.

**Fix.** A task takes four times its input from the item cache, and waits while that does not fit beside the others. The coordinator plans tasks of 2-16 MB by the size of its own cache, and the sort's blocks shrink with them, so the fan-in stays. The job stores that size: the independent test of this fix found that a second coordinator with another size left an export's items twice. Records stay encoded until they are applied. The same restore now peaks at 138 MB.

**Cost.** On a small budget, a shard runs one task at a time, and its cache is cold after a job. The smallest task still reads a whole object of 4 MB.

**Test.** `test_task_takes_the_memory_for_its_blocks_from_the_cache` and `test_tasks_are_small_on_a_small_cache_and_return_their_memory` in `crates/sim/src/backup/tests/`.

# Bug 243: a backup's scan waited for ever for the result of a task

**Found by** the simulator's seed 217 at commit a4718333. The base scan stopped after a machine had been frozen for 5.6 s, and the status reported no problem.

**Cause.** A worker sent the result of its task to its own node once, and ignored an error. The node kept the task as running and answered every poll accordingly, so the coordinator
never repeated it. In the simulator the request expired in the input queue of the frozen process. A real node keeps expired requests, but refuses all while it prefers another cluster
with the same join addresses. Every kind of task was affected, those of restores included.

**Fix.** The worker repeats the request each second until the node has stored the result. With this change alone, seed 217 passes at a4718333.

**Cost.** None.

**Test.** `test_scan_ends_although_a_node_drops_the_first_result_of_a_task` in `crates/sim/src/backup/tests/points.rs`.

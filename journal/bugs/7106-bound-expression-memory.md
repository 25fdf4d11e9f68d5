# Bug 106: repeated placeholders multiplied a request's memory by 340

**Found by** the independent test of guards and limits.

**Symptom.** One TransactGetItems of 1.2 MB took 420 MiB, and 16 connections with a read-only key took a node with `--memory 512MB` to 3 GB.

**Cause.** Binding copies a name or a value for each use of its placeholder. Only the single expression had a limit, and nothing counted the copies while the request waited.

**Fix.** Every operation finishes its binders through `ExpressionMemory`, which limits a request to 8 MB and counts that memory like a buffered body.
A transaction also frees the buffer of its digest before it waits.

**Cost.** A new limit, which is twice the 4 MB that a write transaction already had.

**Tests.** `test_bound_expressions_of_one_request_are_limited` and `test_bound_expressions_count_against_the_memory_limit`.

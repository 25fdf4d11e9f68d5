# A small table expires behind a large one

**Found by** the independent check of a record of requests. This bug is open.

**Symptom.** Beside 160 MB of unexpired items in the same group, the only item of a small table was deleted 76 s after its expiry, and not within 10 s.

**Cause, from reading.** A group makes one pass over all its tables, at 2 MB/s.

**No fix was tried.** Each table needs its own cursor. The other half of this bug, that `--trust-clock` moved the planner into the shard's turn, is fixed (`test_planner_runs_on_another_thread_if_the_clock_is_trusted`).

**Test.** `test_small_table_expires_while_a_large_one_is_scanned` is expected to fail.

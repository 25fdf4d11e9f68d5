# A small table expires behind a large one

**Found by** the independent check of a record of requests.

**Symptom.** Beside 160 MB of unexpired items in the same group, the only item of a small table was deleted 76 s after its expiry, and not within 10 s.

**Cause, from reading.** A group makes one pass over all its tables, at 2 MB/s.

**Fix.** Each table has its own pass, and the one that has waited longest takes the next step. They share the 2 MB/s equally, and each gets at least the rate for a pass of 30 minutes.
A first version took the tables in the order of their ids, so frequent elections omitted the later ones. An existing test showed that, and the order is now random.

The other half of this bug, that `--trust-clock` moved the planner into the shard's turn, is fixed too (`test_planner_runs_on_another_thread_if_the_clock_is_trusted`).

**Test.** `test_small_table_expires_while_a_large_one_is_scanned`.

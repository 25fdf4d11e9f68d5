# Bug 273: a retry applied twice to a table that a job published under a deleted table's name

**Found by** the independent test of clients. The response to an `ADD` was lost, and the table was deleted and imported again with that write in it.
The retry went through a gateway that had been paused while the import ended, and was applied again.

**Cause.** Two places assumed that a table gets its id and its name together. An import, a restore and a salvage name their tables long after creating them.

- A node held a write back only while its cluster map lacked the table's id. It finds a table's predecessors by name, so with the hidden name in its map it looked for no other try.
- A group reported another try only from a table with a lower id. A table that was created, written and deleted while the job ran has a higher one.
  The regression test found this case, which needs no stale map.

**Fix.** A write also waits while the node's map has its table under a hidden or reserving name. A salvage's staging table never gets a client's name, so its writes do not wait.
A group reports a try on any other table.

**Cost.** A gateway whose map lacks a publication refuses plain writes to that table at their deadline, as it does for a new table. No format changes.

**Tests.** `test_other_try_does_not_apply_to_a_table_that_the_gateway_knows_by_a_hidden_name` fails without either part. `test_write_to_a_staging_table_does_not_wait_for_a_final_name` covers the exception.

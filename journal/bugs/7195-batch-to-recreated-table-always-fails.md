# Bug 195: a batch to a table that was created again always got 500 in a large cluster

**Found by** the independent test of clients.

**Symptom.** With 181 groups, every attempt of a BatchWriteItem from .NET, Ruby, PHP or C++ failed for five minutes after its table was deleted and created again.

**Cause.** Each write that is a possible retry asks every group, and a node refused a lookup beyond 4,096 calls. The 25 writes of a batch start together.

**Fix.** Such a write waits for free calls until its deadline (`node/src/recreated_tables.rs`).

**Limit.** For 320 s these writes still cost one call for each group, so a large cluster serves few of them. A new name avoids that.

**Test.** `test_first_tries_to_a_table_that_was_created_again_apply_whatever_their_date`, whose lookups exceed the limit.

# A transaction in doubt fails the consistent reads of another table

**Found by** the independent test of the fixes for indexes and streams. This bug is open.

**Symptom.** A transaction on two tables was in doubt, because one of its groups had lost its quorum. Every consistent read of a global index of a third table then failed with a retryable error,
although all groups of that table were healthy. No answer was wrong.

**Cause.** `build_mark` reports one `closed` for a group, which is the lowest bound of its intents in all tables that have a feed. One intent in doubt thus stops `resolved` for every table in that group.
By the same code, the resolved timestamps of their streams stop too.

**No fix was tried.** A mark needs a bound for each table, also for the intents that are migrating, which changes its format.

**Documents.** The conditions of P14 omitted the table's root group and the previous owners of its items, which the design needs, and now name them. They do not name this case, because it is a bug.

**Test.** `test_consistent_reads_go_on_while_a_transaction_on_another_table_is_in_doubt` is expected to fail.

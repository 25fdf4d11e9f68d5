# A transaction in doubt fails the consistent reads of another table

**Found by** the independent test of the fixes for indexes and streams.

**Symptom.** A transaction on two tables was in doubt, because one of its groups had lost its quorum. Every consistent read of a global index of a third table then failed with a retryable error,
although all groups of that table were healthy. No answer was wrong.

**Cause.** `build_mark` reported one `closed` for a group, which was the lowest bound of its intents in all tables that have a feed. One intent in doubt thus stopped `resolved` for every table in that group.
By the same code, the resolved timestamps of their streams stopped too.

**Fix.** The details of a mark have a bound for each table with an intent or a sealed migration, and a feed takes only that of its own table. A migration whose destination has no quorum had stopped the other tables of its source in the same way.
The bound for the ranges that have left a group stays common, because it lasts for one round. A barrier of all feeds still takes the lowest bound of all tables.

**Cost.** A mark is about 10 bytes longer for each such table. The bounds need format version 10.

**Documents.** The conditions of P14 omitted the table's root group and the previous owners of its items, which the design needs, and now name them.

**Tests.** `test_consistent_reads_go_on_while_a_transaction_on_another_table_is_in_doubt` was expected to fail. `test_detailed_mark_bounds_only_the_table_of_an_intent_also_while_its_migration_is_sealed` covers the mark,
and `test_pending_intent_stops_only_the_watermarks_and_the_barriers_of_its_table` the rounds. The planted bug `round-omits-the-bounds-of-tables` drops the bounds.

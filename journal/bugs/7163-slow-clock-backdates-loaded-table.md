# Bug 163: A slow clock reported a table as restorable too early

**Found by** the independent test of the backup's fixes. With the coordinator's or the gateway's clock 15 s behind, a restore to the table's earliest restorable time lacked it.

**Cause.** DescribeContinuousBackups used the table's time of creation, which one wall clock gives before the commit. The points follow the median of three.

**Fix.** The report uses no clock. After each manifest, the coordinator stores the first second at which each table is restorable. Only a table that 40d8802 has archived falls back to its creation.

**Cost.** One more read in each round, and one write when the set of tables changes.

**Test.** `test_slow_clock_of_a_gateway_does_not_backdate_a_created_table` in `crates/sim/src/backup/tests/`. As an expected failure it checked the time of creation, which is now for display only. It now checks the exact reported second and restores it, and so does `test_loaded_table_is_restorable_from_its_earliest_reported_time`.

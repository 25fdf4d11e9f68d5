# Bug 686: a global index reported a warm throughput that it did not have

**Found by** the independent tests of connectors and of daily use.

**Symptom.** A table was created with a global index and a `WarmThroughput` of 250,000 writes/s. DescribeTable showed that value as `ACTIVE` for the index too. The table had 12 leaves in 12 groups, and the index had one leaf.

**Cause.** The description of an index copies its table's value, but only tables with that setting were spread, and the hidden table of an index had none.

**Fix.** The hidden table gets its table's warm throughput, and follows its changes. [Bug 581](7581-index-stays-in-one-group.md) has the same cause, and its entry has the details.

Two parts remained, and were fixed later:

- **An index's own `WarmThroughput` was refused**, which broke Terraform configurations that set it. CreateTable and UpdateTable now accept it, store it with the table's settings, and spread the hidden table for it.
  It needs format version 10. A restore does not keep it, because the restoring cluster can have version 9. Terraform itself was not run again.
- **The status covered only the table.** An index now reports `UPDATING` until its own hidden table is spread. One that release 0.2.0 has left unspread reports the default rates.

**Test.** `test_index_is_spread_for_the_throughput_of_its_table`, `test_index_is_spread_for_its_own_throughput` and `test_added_index_keeps_its_own_throughput_until_it_is_deleted` in `tests/clients/test_boto3_warm_throughput.py`.

`test_index_is_spread_before_its_backfill` in that file failed once in this work, and its steps failed once in twelve runs of an earlier build on an empty cluster. It can add its index within 500 ms of its writes,
before the controller has a report of their size. It now waits for a report of every group first.

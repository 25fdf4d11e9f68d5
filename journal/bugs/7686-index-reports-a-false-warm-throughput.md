# Bug 686: a global index reported a warm throughput that it did not have

**Found by** the independent tests of connectors and of daily use.

**Symptom.** A table was created with a global index and a `WarmThroughput` of 250,000 writes/s. DescribeTable showed that value as `ACTIVE` for the index too. The table had 12 leaves in 12 groups, and the index had one leaf.

**Cause.** The description of an index copies its table's value, but only tables with that setting were spread, and the hidden table of an index had none.

**Fix.** The hidden table gets its table's warm throughput, and follows its changes. [Bug 581](7581-index-stays-in-one-group.md) has the same cause, and its entry has the details.

**What remains.** The status covers only the table, so an index can be reported as `ACTIVE` shortly before it is spread. An index's own `WarmThroughput` is still refused, which [bug 688](7688-unlisted-differences.md) lists.

**Test.** `test_index_is_spread_for_the_throughput_of_its_table` in `tests/clients/test_boto3_warm_throughput.py`.

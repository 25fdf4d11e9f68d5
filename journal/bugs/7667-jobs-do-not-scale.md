# A backfill and `check-index` do not get faster with more nodes

**Found by** the independent tests of limits and on 96 machines. This bug is open.

**Symptom.** 24 nodes filled an index at 10.0 and 13.6 MB/s, and three nodes at 23.7 MB/s. At that rate, 6 TB take a week. `check-index` compares 3,700 items/s, and prints nothing until it ends. Those runs were of release 0.2.0, and have not been repeated.

**Cause.** One coordinator requests every page of a backfill, and `handle_bulk_charge` charges it for the items of each, although they stay at their owner. Its budget was paused for 29 of 30 s.

**No fix was tried.** A gateway should be charged only for the bytes that pass through it.

**Test.** `test_backfill_is_charged_only_to_the_node_that_reads_the_items` is expected to fail. `check-index` has no such test, because its rate needs a benchmark.

# Bug 667: a backfill and `check-index` do not get faster with more nodes

**Found by** the independent tests of limits and on 96 machines.

**Symptom.** 24 nodes filled an index at 10.0 and 13.6 MB/s, and three nodes at 23.7 MB/s. At that rate, 6 TB take a week. `check-index` compared 3,700 items/s, and printed nothing until it ended.

**Cause.** One coordinator requests every page of a backfill, and `handle_bulk_charge` charged it for the items of each, although they stay at their owner. Its budget was paused for 29 of 30 s.
`check-index` checked one page after another, with 32 reads in flight.

**Fix.** Only the owner is charged for a page of a backfill. That is safe since [receivers grant their deliveries](7660-backfill-floods-one-node.md).
`check-index` gets four parts of the table and of the index for each group, checks 16 of them at once, and prints its progress every 5 s. It still works with a node of release 0.2.0, which gives it one part.

**Test.** `test_backfill_is_charged_only_to_the_node_that_reads_the_items` was the expected failure. `test_parts_are_checked_concurrently_and_report_their_progress` covers the command,
and a test in `tests/clients/test_boto3_indexes.py` requires that its parts count each item and each entry once.

**Result.** The same 24 nodes fill 41 MB/s. [On separate machines](../decisions/1201-an-index-and-a-stream-under-load.md), 24 nodes fill twice as fast as six.

**What remains.** A backfill has one page in flight for each of at most 256 ranges, so round trips and its slowest range limit it. All reads of `check-index` pass through its endpoint, so its rate is that of one gateway unless the endpoint is a load balancer.
`test_slow_owner_of_one_page_does_not_stop_the_rest_of_its_range` shows the first limit, and is expected to fail.

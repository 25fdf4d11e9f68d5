# A consumer skips the expired records of a child shard

## Symptom

A consumer had read a parent shard to its last record, and resumed about one retention period after the resharding. The parent ended normally, because none of its records was left to miss.
The consumer then opened the children at `TRIM_HORIZON`, as the Kinesis adapter and Flink do, and lost 10 to 60 records without an error. With a retention of 10 s, that happened after pauses of 18 and 19 s.

## Cause

Each generation expired by its own samples, and a parent is deleted one pass after its last record expires. In that pass the child's horizon had already passed its first records.
The simulator's consumer opened children at their first position, which fails loudly, so it never took this path.

## Fix

Nothing of a child expires until one pass after its parent is deleted. A consumer that can still finish the parent therefore finds the child whole, and a later one gets `TrimmedDataAccessException` from the parent.
The guide and the example also open a child at its `StartingSequenceNumber`, which is safe after any pause.

`test_child_shard_keeps_its_first_records_while_its_parent_can_be_read` fails without the fix.

## A longer pause

The independent test of the stated limits paused a consumer for 3.5 retention periods after the parent's last page. It got 50 of 100 records, and no error.

A child now has no horizon until it is two retention periods old, so a consumer that finishes the parent just in time has another period. That costs up to twice the stream's size after a resharding.
`AT_TIMESTAMP` fails with `TrimmedDataAccessException` if the shard has deleted a later record, or if the time precedes a generation whose parent has expired. It used to start at the horizon.
The tests are `test_child_keeps_its_first_records_for_two_retention_periods` and `test_start_time_fails_only_if_a_later_record_was_deleted`.

A still longer pause remains a limit, which `test_consumer_that_opens_a_child_after_two_retention_periods_skips_no_record` shows. A resumed consumer and a new one send the same request, and the new one must be served.
By that test's reading of the Kinesis adapter, an error at `TRIM_HORIZON` would also make it end the shard, and lose all later records. A strict setting for each stream was not built.

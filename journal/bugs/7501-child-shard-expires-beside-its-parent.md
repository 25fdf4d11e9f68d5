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

# A new index stays in one group

## Symptom

Two minutes into the backfill of an index with all attributes, on three nodes with 770 MB of items, all 51 leaves of the index were still in one group. That group applied 5-8 MB/s, and the index lagged by 26 s.
The index of a table with `WarmThroughput` also started in one group, so the queues would have throttled the table at its launch.

## Cause

The design spreads an index before its backfill, and only streams did so. The splits kept up, but no migration of the index completed, on a disk that other work saturated.

## Fix

The hidden table of an index gets the warm throughput of its table, and follows its changes. For a backfill it gets more, in proportion to the cluster's data, and the first page waits up to 15 s for that spread.
Afterwards it returns to the table's value, so that its leaves can merge. `test_index_is_spread_for_the_throughput_of_its_table` and `test_index_is_spread_before_its_backfill` fail without the fix.

[Bug 686](7686-index-reports-a-false-warm-throughput.md) added the status of an index, and [bug 662](7662-restore-with-indexes-exceeds-the-memory.md) the spread of a restored one.

# A sequence number of another shard or of the future skips records

Found by the independent test of suspected bugs.

## Symptom

`AFTER_SEQUENCE_NUMBER` with another shard's newest number skipped 25 of 46 records. A number of the future skipped all 46.

## Cause

GetShardIterator checked only the range of the generation, which has no end while it is open.

## Fix

The number must be a bound of the shard's range, or belong to one of its records. The record can be in the cluster, in the stream archive, or the last one that has expired, which the shard's header names.
So the checkpoint of an idle shard stays valid after its record is deleted. Any other number gets `ValidationException`.

The report proposed the shard's index in the number and a comparison with the clock. That would have changed released numbers, and would have missed a number that a rollback has undone.

## Tests and cost

`test_last_record_is_found_in_the_cluster_in_the_archive_and_after_its_expiry` and `test_each_iterator_type_starts_at_its_record`. The simulator's consumer requires that a returned record is found.

GetShardIterator with a number takes two more reads, or reads one block of the archive.

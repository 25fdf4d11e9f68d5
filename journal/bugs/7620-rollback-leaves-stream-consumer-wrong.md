# After a rollback, stream consumers continue with undone changes

Found by the independent test of the stated limits.

## Symptom

All disks returned to the snapshots of one stop, as the manual says. Consumers continued with their iterators or their sequence numbers, got no error, and ended with 60 wrong items.

## Cause

No node can tell such a rollback from a power loss, and a position was only a timestamp, which is valid in every history.

## Fix

The consumer's position is the evidence.

- A sequence number must belong to a record of the shard ([614](7614-foreign-sequence-number-skips-records.md)).
- An iterator has the controller's epoch, and fails if the map has another one at that version.
- An iterator also has its last record. When the map's latest epoch is not the iterator's, that record must still be the shard's last one up to the cursor.

The error is `ValidationException`, because the Kinesis adapter skips ahead after the two other candidates.

The report proposed to require that the map descends from the iterator's. That needs the controller whenever a gateway's map lags, and every epoch of 35 days in the map, and it misses snapshots of running nodes.
The last record needs none of those, and an unknown epoch costs a lookup and no refusal.

The independent test of clients broke the first version with a `LATEST` iterator that had returned no record, and whose epoch began above the restored map's version. Neither check applied, and the iterator even took the new epoch.
A `LATEST` iterator now starts with the shard's last record, which takes two more reads, and no iterator takes the epoch of a map that is below its own.

That test also found that a position in a shard which the undone history had created got `ResourceNotFoundException`. Generations expire in their order, so a missing one that is later than the oldest was undone, and such a position now gets `ValidationException` too.

## Test, cost and what remains

`test_consumer_continues_after_a_restart_and_fails_after_a_rollback` and `test_consumer_of_a_shard_that_a_rollback_has_undone_is_not_told_to_skip_it`.

An iterator is about 55 bytes longer, and its first GetRecords after an election of the controller takes two more reads. Nodes of release 0.2.0 reject the longer text, so it is issued only under format version 10.
A consumer that resumes without a stored position, or with an iterator of version 9, gets no error. A stream that was enabled only in the undone history looks like a deleted one.
Without a position, a resumed consumer sends the request of a new one, for which the same answer is right. A new `--history` could date the undone period, but a new consumer can start at a time within it too, and a resumed one at a time before it.
`test_consumer_that_resumes_at_a_time_fails_after_a_rollback` is expected to fail.

# Streams on feeds

## Problem

Fraud detection, analytics and an item's history need a table's changes. An outbox table that was polled by timestamp missed 31 of 1,885 trades, because a timestamp is taken before its write commits.
The [feeds](870-secondary-indexes.md) of the indexes already captured ordered changes for the simulator. What remained was the life cycle, the reader, retention and resharding.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| What is a shard? | A range of a hash of the primary key, read up to the watermark `delivered` | One shard for each leaf: a merge of leaves has two parents, and the API has one `ParentShardId`. A fixed delay in place of a watermark trusts clocks. |
| Who creates the feeds? | The controller, from the table's settings, as for indexes | The two catalog requests that the simulator had used. CreateTable with a stream would have been two steps, with writes between them. Both are deleted. |
| What measures a record's age? | The sum of the pauses between samples | The agreed wall clock and a monotonic age together, as for backups. A cluster with unsynchronized clocks would then never trim, and would fill its disks. The monotonic age alone is already a lower bound. |
| How does a reader notice trimming? | It reads the shard's header after its scan | See below |
| How does a reader find `AT_TIMESTAMP`? | It starts at the sequence with that value, since a hybrid clock is never behind its wall time, and skips older records | A search in the samples, which would have needed a wall time in each |
| How are records deleted? | One by one, through the function that changes every item | A range deletion needs no read, but leaf sizes, split key scans and running migrations all follow single changes |

**Trimming.** The first idea needed no second read: the last deleted record would stay as a marker, which a scan that passes the gap must meet. It fails when the scan ends before the marker. A scan ends at `delivered`,
and a new leader can get an hour-old watermark from a coordinator that has just taken over. A trim point in the cluster map fails too, because a gateway's map can be older than that of the group which deletes.
A header for each shard costs one point read, and names the last deleted *record*, so a reader of an idle shard gets no false error.

Records are deleted one pass after they expire, and `TRIM_HORIZON` starts after the expired ones. Otherwise a pass that removes a minute of records would overtake about one in five of the new consumers that read at five times the write rate.

**A sample takes its watermarks before it reads the latest age.** In the other order, a coordinator that pauses for an hour between the two gives an hour of new records an old age.

## A barrier needs two rounds

The feeds gave a start or an end the highest sequence of one round in which every group had the new settings. That is enough for an index, and was wrong in two ways once users could see it:

- A group whose clock is behind could give a later write a sequence below the start. A write after `ENABLED` would then have no visible record.
- A transaction is acknowledged before its items change. If the table was deleted or the stream disabled right afterwards, those changes came after the end.

A barrier now waits for a second round whose `closed` has reached the first round's highest sequence. The first round gives the start, and the second the end. Enabling takes about 100 ms longer.
A stream that is created with its table starts at sequence 0, and needs no barrier.

# Older stream records move to an object store

## Problem

A day of Purlane's writes with both images is 86 TB, or 259 TB with replicas, beside 18 TB of tables. Ten minutes are 1.8 TB.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where is the destination stored? | Once for the cluster, in the map, which every gateway has | In a table's settings: backups store those, and would then hold the S3 key. In the jobs table, as for backups: each GetRecords would read it. |
| Who moves the records? | Each node for a share of the shards, by its own map, without a lease | The node that runs the rounds, which would carry 1 GB/s. The backup's task queue, which would make streams depend on the backup's coordinator. |
| How does a reader tell moved records from expired ones? | It does not need to. The shard's header stays "the last record that has left the cluster", and each block names the record before it. | A second position in the header, which two writers would have had to merge |
| How are expired objects found? | By listing a shard's directory 24 times in a retention period | From the list of blocks, which misses an upload whose node died before it listed the blocks |

Without a lease, two nodes can move overlapping ranges. That is safe because a block has every record of its range, and each node lists its blocks in ascending order from a header that it has read.
The first listed block that ends above a position therefore always covers it.

The first draft ended an object at any record. Two groups can issue the same sequence, and a header's version is its sequence, so a later header for the second such record would have been ignored.
An object now has all records of its last sequence.

A copy of the cluster has the same ids, and so the same objects. The first draft only bounded the deletion of a generation's objects by its end, and warned of the rest in the guide.
An independent test then deleted all of the original's unexpired objects from a copy that was made as the manual says. Now only an *owner* deletes: a node whose address, data directory and machine the map has recorded.
An owner confirms each new member of the controller's group, so replacing nodes one at a time needs no operator, and a copy has no owner to confirm it. A directory for each copy would not have helped,
because the copy must still read the objects from before it was made, and cannot tell itself from a moved original.

A node reports a failing archive to the controller, so that `status` shows it. Inferring it from a stream that exceeds its projected size would have warned after every peak of traffic.

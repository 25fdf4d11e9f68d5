# Backups without a failover gap, and restores of long logs

## The seconds before a failover

Only the coordinator knew each second's timestamp until a manifest stored it. A failover of the controller therefore made the 10-15 s before it unrestorable, and no report showed that.

| Approach | Verdict |
| --- | --- |
| Store each sample at once | Not built. It costs a write every second, and fails while the state's group has no leader. |
| Interpolate between the last stored point and the first new one | Built and removed. Each election advances the hybrid clock by up to 1 s, at a time that the new coordinator does not know. With the error limited to 1 s, a killed node still left a gap of 5 s. |
| **Every member of the controller's group takes samples** | Chosen. The same test has no gap. |

A new coordinator discards a sample if no other machine answered in that second, or if a table has changed since, because the node may have been partitioned then.
`coppice status` lists the gaps that remain. The simulator checks that each second that a restore refuses is in that list.

## Long logs

Each task of a restore read one block of 256 KB from every sorted run of 16 MB. Its reads and its memory thus grew with the log, and the total with its square:
by calculation, 1.6 GB for each task with a log of 100 GB.

Runs are now merged 32 at a time while that is cheaper than those reads. Adjacent blocks are read with one request, and the sort drops the changes that a restored put or delete supersedes.
In a test with small blocks, the sort and its readers read a log of 300,000 records at most four times. The rate against S3 was not measured again.
The simulator's logs are too short for a second pass. With passes of two runs forced by a temporary change, 60 seeds passed.

## Dropping changes broke restores

A run drops only its own superseded changes. If a key's first update and a later put were in one run, and an update between them in another, the replay applied that update without its predecessor.
Its checksum then failed the restore; the archive was intact. No test or seed noticed, but four of five restores failed in the check on separate machines.
The replay now starts at a key's last restored put or delete (3ffe6c9).

# Bug 134: groups needed 8 s after a partition had healed

**Found** once, in entry 340, at commit 9d9007a on separate machines. A node had returned with a 20 s old disk, and reached only a peer that had missed the same writes.

**It does not reproduce.** `measure_outage_after_healing` in `node/tests/cluster/healed_partitions.rs` repeats that fault on five nodes in virtual time. Its seeds vary the length of the partition (2-40 s), whether the restart marker survives,
whether the two nodes need snapshots, and whether the frames of the partition are lost or arrive late. It then measures the time until every gateway has read all items, and writes and a transaction have succeeded.
In 1,000 seeds the median was under 0.6 s and the maximum 2.0 s. Eight seeds run as a test, with a bound of 3 s.

That network has no TCP. So three real nodes also ran in network namespaces, behind a router that dropped packets for 3-19 s, with six tables. The times are until the last table took a write.

| Build | Runs | Each table lacks 0.5 MB | Each lacks 15 MB of writes to 8 MB of items |
| --- | --- | --- | --- |
| This one | 8 | 0.3-0.6 s | 1.7-3.4 s |
| 40d8802 | 8 | 0.2-0.8 s | 1.5-3.5 s |

**The likely explanation** is in the last column. Such a group has no quorum until one of its lagging voters has caught up, and a node receives one large snapshot at a time, so the groups returned one after the other.
That time grows with the data, and no group can serve earlier without risking the acknowledged writes. The logs of entry 340 are not available, so this is not confirmed.

# Bug 162: A backup kept thousands of copies of the table list

**Found by** the independent test of the backup's fixes. With 9,000 tables and one table change a second, the coordinator grew by 150 KB a second.

**Cause.** Each change of a table copied the list. Samples stayed in memory after they were stored, and points wait there during an outage of the destination.

**Fix.** Stored samples are dropped, and the list is a persistent map, in which a change copies one path of the tree.

**Cost.** A dependency on `rpds`.

**Test.** `test_only_unstored_samples_and_the_newest_one_stay_in_memory` and `test_pending_points_share_their_unchanged_tables` in `crates/backup/src/archiving/points/point_log.rs`.

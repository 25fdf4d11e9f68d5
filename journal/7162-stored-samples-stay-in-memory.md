# Bug 162: A healthy backup kept up to 3,600 copies of the table list

**Found by** the independent test of the backup's fixes. With 9,000 tables and one table change a second, the coordinator grew by 150 KB a second.

**Cause.** Samples stayed in memory after the log of points had stored them, and each change of a table copies the list.

**Fix.** Stored samples are dropped. The points that wait during an outage of the destination still have one copy for each second with a change.

**Cost.** None.

**Test.** `test_only_unstored_samples_and_the_newest_one_stay_in_memory` in `crates/backup/src/point_log.rs`. `test_pending_points_share_their_unchanged_tables` is expected to fail.

# Bug 281: a restored second had a table's deletion and lacked an earlier write

**Found by** the independent test of the core. A transaction moved an item out of a table, and the client then deleted that table. The restore of that second lacked both the table and the item, without a warning.
That took 3 of 70 tries without a fault, and 10 of 16 while the controller's leader was paused, where the restore warned of the order.

**Cause.** A sample took its timestamp first and its tables afterwards, and accepted changed tables within the same second. They could thus be up to 1 s later than the items. That included settings, such as a time to live.

**First fix.** `backup/src/archiving/points/samples.rs`. A sample compares the tables from before the pause of the writes with those from after its timestamp. If they differ, it asks the controller to confirm the earlier ones, as a late sample already did.
If the controller cannot, as for a change within 100 ms, and a table was deleted or updated, the sample is taken again with a later timestamp, for up to four tries in its second.
The leaders accept only one pause in 500 ms, so the restore of such a second warns that its order is unverified.

That left three cases. If tables changed during all tries, the last one counted. A table that was created between the two maps appeared up to 1 s early, without a warning, which the
independent test of that fix saw in 9 of 400 targeted seconds. By reading, a change that was undone between the two maps was not noticed.

**Second fix.** The controller's leader remembers the records of its table changes too. If it cannot confirm the earlier tables, it lists the changes up to the sample's timestamp, and the sample applies them
to its earlier map. No sample takes its tables from the later map any more, and each asks whenever the map's version has changed, also if the tables are equal.
Only the hybrid clocks order such a change, so the restore warns of that second's order, as in issue 129.
The list is not used if the controller's clock was over 100 ms from the sample's, if an earlier leader made one of the changes, or if it has over 64 tables. The sample is then taken again, and is dropped once its second or its four tries have ended.

**Cost.** One more request for a sample that meets any change of the map. A dropped sample is a reported gap, which an earlier leader's change of a system table can now cause too.
Frames of version 8 have one more response, `ChangedTables`. Nothing stored changes.

**Tests.** In `crates/sim/src/backup/tests/points.rs`: `test_second_with_a_table_change_has_the_write_that_preceded_it` and the three after it. Those in `crates/controller/src/controller/table_changes.rs`.
No test shows the undone change.

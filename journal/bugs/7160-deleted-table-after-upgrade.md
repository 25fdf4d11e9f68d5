# Bug 160: After the upgrade, the last seconds of a deleted table were not restorable

**Found by** the independent test of the backup's fixes. A table from between the last base and the upgrade was omitted, with an error, from the seconds that were not archived at its deletion.

**Cause.** 40d8802 loaded tables without change records, and the groups forget a deleted one when a later job ends. Every deleted table from before the upgrade therefore counted as loaded.

**Fix.** The set of those tables is stored once, by the first round or job after the upgrade. No job ends before that, so no group has forgotten a table that has a point of this release. Every other table is restored from its changes. A table that 40d8802 did load, and that is deleted before a scan has read it, is in no object; the restore names it and exits with 1.

**Cost.** None.

**Test.** `test_table_of_an_earlier_release_is_restorable_if_it_is_deleted_before_the_next_scan` and `test_table_that_an_earlier_release_loaded_is_omitted_although_the_groups_have_forgotten_it` in `crates/sim/src/backup/tests/`. The test of [76](7076-omitted-names-block-restore.md) relied on this bug for its omitted tables, and now stores them as loaded.

# Bug 160: After the upgrade, the last seconds of a deleted table were not restorable

**Found by** the independent test of the backup's fixes. A table from between the last base and the upgrade was omitted, with an error, from the seconds that were not archived at its deletion.

**Cause.** A deleted table from before the upgrade counts as loaded without change records, but no scan started for it while it existed.

**Fix.** A base starts as soon as such a table exists. A deletion before the end of that scan still has the effect.

**Cost.** At most one scan after the upgrade.

**Test.** `test_table_of_an_earlier_release_is_restorable_until_its_deletion` in `crates/sim/src/backup/tests/`. `test_table_of_an_earlier_release_is_restorable_if_it_is_deleted_before_the_next_scan` is expected to fail.

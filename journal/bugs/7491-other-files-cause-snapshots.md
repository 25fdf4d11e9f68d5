# Bug 491: other programs' files on a volume made a returning zone need snapshots

**Found by** a silent zone of 160 s on twelve one-core machines ([entry 950](../decisions/950-density-on-the-native-store.md)), before any release. Two leaders dropped their spilled entries because "the disk is nearly full", with 12 GB free beside a store of 13 GB.
Their groups then copied gigabytes for under 100 MB of missed entries.

**Cause.** Spill files left a tenth of the volume's *size* free, or the size of the store. These volumes report 252 GB, of which a node can use 25.
[Entry 860](../decisions/860-usable-space.md) had removed that mistake from the planner, and this rule kept it.

**Fix.** The tenth is of the store plus the free space. The other uses of a volume's size only lower a limit on small volumes.

**Test.** `test_files_of_other_programs_do_not_take_the_space_of_spill_files`.

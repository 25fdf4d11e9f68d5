# Bug 236: a CreateTable that waited through a controller outage made a gap

**Found by** the independent test of the operator's tools. The controller had no quorum for 12-20 s, and clients repeated a CreateTable. In 2 of 6 rounds nearly all of those seconds became a reported gap.

**Cause.** A sample that was confirmed late was kept only if the current map still had its tables. Any table change that committed before the sample's next try dropped it, although the change was later than its second.

**Fix.** The controller's leader remembers the monotonic and the hybrid time of its last 4,096 table changes. If the tables differ, the sampler asks it whether its own version of the map was current at the sample's time.
The leader confirms that only if the first change after that version is its own, and is later than the sample by both clocks: a hybrid clock can be ahead in a partition, and a monotonic one stops in a suspension.
The sample then keeps its own tables. In every other case it is dropped, as before.

**Cost.** Frames of version 7 have one more request, `ConfirmTables`. Nothing stored changes.

**Still open.** A change that an earlier leader logged still makes a gap: one that arrives after the quorum is lost and before the leader steps down, if that log survives. The next leader cannot tell it from a change that was
acknowledged before the outage, and a guess could give a second the wrong tables. Confirming the quorum before each catalog change would shorten that period to a round trip; it was not tried.

**Tests.** `test_table_that_is_created_at_the_end_of_a_controller_outage_leaves_no_gap` in `crates/sim/src/backup/tests/points.rs`, the expected failure after it, and those in `crates/controller/src/controller/table_changes.rs`.

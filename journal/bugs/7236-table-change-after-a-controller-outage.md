# Bug 236: a CreateTable that waited through a controller outage made a gap

**Found by** the independent test of the operator's tools. The controller had no quorum for 12-20 s, and clients repeated a CreateTable. In 2 of 6 rounds nearly all of those seconds became a reported gap.

**Cause.** A sample that was confirmed late was kept only if the current map still had its tables. Any table change that committed before the sample's next try dropped it, although the change was later than its second.

**Fix.** The controller's leader remembers the monotonic and the hybrid time of its last 4,096 table changes. If the tables differ, the sampler asks it whether its own version of the map was current at the sample's time.
The leader confirms that only if the first change after that version is its own, and is later than the sample by both clocks: a hybrid clock can be ahead in a partition, and a monotonic one stops in a suspension.
The sample then keeps its own tables. In every other case it is dropped, as before.

**Cost.** Frames of version 7 have one more request, `ConfirmTables`. Nothing stored changes.

**Changes of an earlier leader.** A change that arrived after the quorum was lost and before the leader stepped down still made a gap, if that log survived. The next leader cannot tell it from a change that was
acknowledged before the outage, and a guess could give a second the wrong tables.

The leader now confirms its leadership, as for a read, before it executes a CreateTable, UpdateTable or DeleteTable, and then checks the deadline again. If it steps down instead, the change was never executed, and its gateway tries the next leader.
That needs no new message, and costs each such change one more round trip to the controller's quorum.

The first draft had the gateway read from the controller before it sent the change. It closed the gap too, but `test_delayed_table_deletion_is_not_applied_after_timeout` then delayed only that read, and no longer tested the deadline of the change.

**Still open.** A quorum that is lost between the confirmation and the commit of the change, which are about a round trip apart, still makes a gap. So can one that is lost just before a change that the controller makes itself.

**Tests.** `test_table_that_is_created_at_the_end_of_a_controller_outage_leaves_no_gap` in `crates/sim/src/backup/tests/points.rs`, the test after it, which failed without the confirmation, and those in `crates/controller/src/controller/table_changes.rs`.
`test_controller_outage_that_interrupts_table_creations_leaves_no_gap` is expected to fail.

# Bug 244: seconds without a quorum of the controller became a gap of the backup

**Found by** the independent test of the operator's tools. It killed the controller's two followers for 8 s while a backup ran. In 7 of 9 runs those seconds could not be restored,
although data groups had kept serving.

**Cause.** Only the surviving member had samples of those seconds, in memory, and only the coordinator stored samples. If a restarted member won the election, it continued the log of points
with its own later samples.

**Fix.** A coordinator that is about to skip seconds names them in an item of the backup's system table, and waits up to 5 s. The other members poll that item, and append their samples
to the log. These are the samples that such a member would have stored as the coordinator. It stores only undisputed ones that lie between the two neighbouring points in both second and timestamp.

The independent test of this fix paused two members and resumed them 0.8 s apart. The first stored its one late sample at once, which shut out the member that had all seconds, in 11 of 12 rounds.
A member now stores at once only the samples that continue the log. Before it skips a second it waits 1.5 to 3 s, the shorter the more samples it has.

**Cost.** While a backup runs, each other member of the controller reads one item twice a second. After seconds that no member has, the next points are stored 5 s later.
The restore of such a second warns that its order is unverified, as after any change of a leader.

**Long outages.** A sample waited only about 50 s for its confirmation by the controller, so the earlier seconds of a longer outage were still a reported gap: 22 of 75.
It now waits for 50 minutes (`backup/src/archiving/points/controller_outage.rs`). After its first ten requests it sends none until a later sample has got an answer, and a standby keeps all those samples for two more minutes.
That costs the controller up to 3,000 confirmations at once for each member.

**Still open.** The seconds before the last 50 minutes are a reported gap. So are those in which the only running member reached no group, because no quorum has confirmed its clock. No fix of that was attempted.

**Tests.** `test_seconds_without_a_quorum_of_the_controller_are_restorable_after_a_restarted_member_takes_over` in `crates/sim/src/backup/tests/points.rs`, which restores each of
those seconds, `test_long_loss_of_the_controllers_quorum_leaves_no_gap` and the two after it, of which the last is the expected failure, and those in `crates/backup/src/archiving/points/missing_points.rs`.

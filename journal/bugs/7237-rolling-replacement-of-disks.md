# Bug 237: a rolling replacement of disks was reported as a copied cluster

**Found by** the independent test of the operator's tools. Each of three nodes got an empty disk in turn, within 30 s. The backup stalled for 20 s and started an unconfirmed history. No second was lost.

**Cause.** Only the coordinator recorded the nodes' identities, at its start and after every six manifests. Its successor found none of the recorded directories. During an outage of the destination, a replacement of any duration had that effect.

**Fix.** A node that is chosen for the controller's group registers its own identity in the backup's system table, provided that it reaches a leader whose identity is recorded. That is the condition under which a coordinator
already took the cluster for the original, so no copy of bug 66 can register. The coordinator adopts each registration once.
New node ids were rejected as evidence, because a copy that is made just after a replacement has them too.

**The first fix stalled the backup.** It read the registrations before every round, so no round ran while their group lacked a quorum, as the independent test of that fix showed. They are now required only if no running node is recorded,
and otherwise read with a timeout. The test is `test_rounds_continue_while_the_log_of_points_has_no_quorum`.

**Cost.** Each refresh of the identities reads one more item. The backup's state has one more field, which an earlier state may lack.

**Limit.** A new member needs a few requests to register. If every recorded node stops before any new one has done so, the backup still starts an unconfirmed history.

**Test.** `test_rolling_replacement_of_disks_starts_no_new_history_and_hides_no_copy` in `crates/sim/src/backup/tests/histories.rs`.

# Bug 14: time to live deleted live items when most clocks stepped ahead

**Found by** a reading of the conditions of time to live, and shown on real processes by the independent test of open leads.

**Symptom.** The only clock, or two of three, were a day ahead for 15 s. All 500 items, which had an hour left, were deleted.

**Cause.** The agreed time was the second highest of three readings, whatever their history and their spread.

**Fix.** Both parts are in `controller/src/agent/clocks.rs`.

- Each node compares its wall clock with its monotonic clock. It ignores a step forward, with a warning, until the step has lasted for a day. Each further step starts that day again.
- The agreed time is at most 10 minutes ahead of the lowest reading. That bounds two clocks that were wrong from the start, and a clock that is up to 10 minutes behind still delays nothing ([entry 481](../decisions/481-time-to-live.md)).

**What remains.** If every clock that is read was ahead when its node started, or stays ahead for a day, nothing in the cluster knows a better time. That is the same as a cluster that was
stopped for that long. Two clocks of three that start ahead can delete an item up to 10 minutes early.

**Cost.** After a correct step forward, or a suspended machine, items expire late by that much for up to a day, or until a restart. A clock that is more than 10 minutes behind delays expiry.

**Tests.** `controller/tests/cluster/clocks.rs`, whose `test_only_clock_is_not_believed_if_it_was_ahead_from_the_start` is expected to fail, and `test_step_forward_is_believed_only_after_it_has_lasted_for_a_day`.

## Clocks that were wrong from the start

[Entry 731](../decisions/731-synchronized-clocks.md) closes that case, unless the time service itself is wrong, and replaces the expected failure.

## A jump across a restart

**Found by** the review of the stated limits. Entry 731 argued that a cluster must expire items after a long stop. But expiry has no deadline, so a node can wait. The guard against steps was only in memory, and any restart lifted it.
A real node that restarted with its clock a day ahead deleted an item that had an hour left.

**Fix.** `coppicedb/src/runtime/passed_time.rs`. Each data node stores the agreed time once a minute. If its clock is over 10 minutes later at a start, it confirms only the stored time plus its running time, and reports the difference as its clock's error.
That ends when two other machines confirm the time, when the clock is corrected, with `--confirmed-time`, or after a day of running time, which adds up over restarts.

| Option | Why not |
| --- | --- |
| Start the filter of steps from the stored time | Its reading also caps the others' at 10 minutes, so one machine that returns from a repair would delay all expiry for a day. |
| Report the clock as unsynchronized | Expiry would stop and not lag, and `status` and restores would blame the time service. |
| Start the day again at each restart | A cluster that is stopped every night would never catch up. |
| Accept the word of one other machine | A replaced machine has no stored time, and would vouch for the wrong clock. |

**Cost.** After most machines were stopped for over 10 minutes, items expire late by that time for a day. A node makes one query of two clocks and one synced write each minute. A loopback node without keys is exempt, because it is stopped most of the time.

**What remains.** A time that is wrong from the first start has no reference, and one that is wrong for a day is believed. So is a jump of up to 10 minutes, which is as long as a reboot. The first start after an upgrade from 0.2.0 has no stored time either.

**Tests.** `test_jump_across_a_restart_deletes_no_live_item_until_it_is_confirmed`, which lost its live item before the fix, `test_machines_that_kept_running_confirm_the_time_of_a_long_stop`, `test_unconfirmed_jump_delays_expiry_only_without_two_other_machines`
and the unit tests of `passed_time.rs`. `test_synchronized_clocks_are_not_believed_if_they_were_ahead_from_the_first_start` is expected to fail.

**New directories.** The independent test of the guards replaced two disks, one at a time, while the guard held. Each new node took the agreed time without looking for a jump, so the two confirmed their clocks, and all 20 live items were deleted.
A node now compares its clock with the first time on which the cluster agrees (`test_new_node_confirms_no_jump_that_the_cluster_holds_back`). Two new nodes that start together can still agree before that.

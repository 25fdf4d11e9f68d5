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

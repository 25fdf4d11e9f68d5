# Bug 233: one wrong wall clock made the retention delete the backup's history

**Found by** the independent test of the operator's tools. A coordinator started with its clock 8 days behind, and adopted a base. With `--retention 7d`, all earlier objects were then deleted, although they were a minute old.
The reverse case, a lead of that test, reproduced too: the only machine started 8 days ahead, and deleted all before the last recorded base.

**Cause.** The age of a base was the agreed time minus the second of its first point. One clock can name that second on one or two machines, or on three with one down. On one machine it gives the agreed time too.

**Fix.** Each round adds the coordinator's elapsed monotonic time to `age_ms` of every recorded base, in the backup's state. The objects before a base expire only once both that age and the wall clocks' age have reached the retention period.
No wall clock can raise `age_ms`. Comparing the seconds of consecutive bases would have fixed neither the fast clock, nor a clock that was slow from the start of the backup.

**Cost.** Objects are deleted later by the time without a coordinator, plus up to a round for each base and each change of the coordinator. The state of an earlier release has no ages, and its coordinator drops them.
They then start at zero, so nothing expires for one retention period after the upgrade, and the archive can hold two periods. The archive's format is unchanged.

**Tests.** `test_slow_clock_does_not_shorten_the_retention_period` and `test_fast_clock_does_not_shorten_the_retention_period` in `crates/sim/src/backup/tests/retention.rs` fail without the fix.
The finder's script passes on one, two and three nodes, and its reverse case on one.

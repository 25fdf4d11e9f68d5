# Bug 129: A restore can have a later write and lack an earlier, unrelated one

**Found by** a reading of the code. Not on a real cluster. A leader whose hybrid clock is behind, as just after another group's election, gives a later write the lower timestamp.

**Cause.** A restore has the writes up to a timestamp. That order is serializable, which is what the manual promises, but follows real time only for writes that share an item or a message.

**Fix.** None; the bug is open. Any cut makes each leader switch at some instant from writes that are in it to writes that are not. Without synchronized clocks, one leader switches first, and can acknowledge an excluded write before another accepts an included one. The only remedy is to hold acknowledgments until every leader has switched, in every second. One slow or partitioned group would then stall the writes of all others, which the availability promises forbid.

**Cost.** None.

**Test.** `test_later_write_of_another_group_has_a_higher_timestamp` in `crates/partition/tests/partition/archive.rs` is expected to fail.

# Bug 93: An unreadable sector of the log prevented every start

**Found by** the independent test of storage, also in a segment that never held a frame.

**Cause.** Recovery reads every segment, and returned EIO as an error of the environment.

**Fix.** After a confirmed EIO the segment is read block by block, and an unreadable block counts as invalid. That is damage if a needed frame was there, or, without a valid restart marker, if the next frame can start there.
The first version of the fix lacked the second case, and the independent test of it read an old value after a reboot. The segment is kept under another name instead of reused.
A device that answers no read still fails the start.

**Cost.** A few seconds at the start for each such segment.

**Tests.** `test_unreadable_sectors_of_the_log_are_damage_only_in_two_blocks_of_a_needed_frame` and `test_unreadable_end_of_the_log_is_damage_after_a_reboot` in `crates/rocksdb/tests/damage`.

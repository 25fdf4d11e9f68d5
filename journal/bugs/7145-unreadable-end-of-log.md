# Bug 145: an unreadable end of the log passed for a torn write

**Found by** the independent test of the fixes of storage. After a reboot, one node served the old value. The first fix of bug 93 caused it, and no release had it.

**Cause and fix** are in [bug 93](7093-unreadable-log-sector.md).

**Test.** `test_unreadable_end_of_the_log_is_damage_after_a_reboot` in `rocksdb/tests/damage/io_errors.rs`.

# Bug 71: An outage beyond one hour left a gap

**Found by** the independent test of backups. Only the last 3,600 s of a 75-minute outage became restorable.

**Cause.** The pending points were a bounded queue in memory.

**Fix.** The [replicated log](7007-failover-leaves-gap.md) keeps them for the retention period.

**Cost.** About 20 MB for each day of an outage.

**Test.** `test_outage_beyond_one_hour_leaves_no_gap` in `crates/sim/src/backup/tests/`.

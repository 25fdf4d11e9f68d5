# Bug 70: `backup start` with a new key made the outage a gap

**Found by** the independent test of backups. After a revoked key was replaced, none of the outage's seconds could be restored.

**Cause.** The command wrote the coordinator's state item, so the coordinator started again and lost its points and its scan.

**Fix.** The command writes an item of its own, which the coordinator reads in each round. The points are [replicated](7007-failover-leaves-gap.md).

**Cost.** One read for each round and each status.

**Test.** `test_seconds_of_an_outage_outlast_new_settings_and_a_restart_of_all_nodes` in `crates/sim/src/backup/tests/`.

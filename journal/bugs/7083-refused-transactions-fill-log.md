# Bug 83: refused transactions used up the log of full disks

**Found by** the independent test of storage. Another program kept three volumes full while clients sent transactions. After a restart, no group could elect a leader, and all reads failed.

**Cause.** The coordinator releases a prepare whose vote is outstanding, and a release that finds no intent logs a fence. That took 190 log frames a second, and no checkpoint could recycle a segment.

**Fix.** A group that lacks space logs no such fence. It exists only to spare a late prepare the wait for recovery, and a full group refuses that prepare anyway.

**Test.** `test_refused_transactions_use_no_log_space` in `node/tests/cluster/full_disks.rs`.

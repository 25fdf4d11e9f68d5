# A restore dropped an index's own warm throughput

**Found by** the independent test of the operator's tools.

**Symptom.** A global index with a `WarmThroughput` of 50,000 and 20,000 got its table's 5,000 and 2,000.

**Cause.** The job always cleared those rates, because a cluster of format 9 cannot store them.

**Fix.** It clears them only before the upgrade is finalized, and for a restore of some hash keys, which has no warm throughput at all.

**What remains.** By reading, the log of pending points is JSON and lacks the rates. The few seconds that a new coordinator takes from that log therefore restore the index with its table's rates.

**Test.** `test_restored_index_has_its_own_warm_throughput`.

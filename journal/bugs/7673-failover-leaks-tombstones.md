# A failover leaks the tombstones of an index

**Found by** the independent tests of indexes and of the design. This bug is open.

**Symptom.** After a rolling restart, the index of an empty table kept an `ItemCount` of 10,000 until a Scan read it.

**Cause, from reading.** The list of tombstones is only in the leader's memory.

**No fix was tried.** A new leader should scan its index leaves once, under the background budget.

**Test.** `test_tombstone_is_purged_after_a_failover` is expected to fail.

# Bug 87: TransactGetItems of idle items starved beside an unrelated hot item

**Found by** the independent tests of transactions and of client histories.

**Symptom.** Every read of one key in 8,192 failed after 5 s while another item of its group took 3,000 writes/s.

**Cause.** Validation compared the change count of a hash bucket, while a retry's read lock kept writers only from the key itself.

**Fix.** A key is also valid if its read lock has been held since the read. A collision now costs one retry.

**Cost.** None.

**Tests.** `test_writes_of_other_keys_do_not_invalidate_a_locking_read`, `test_later_read_lock_does_not_validate_an_earlier_read`.

# Bug 88: TransactGetItems of a busy item starved on slow links

**Found by** the independent tests of transactions and of client histories.

**Symptom.** At a round trip of 60 ms, every read of an item with 200 writes/s failed after 5 s.

**Cause.** A read lock had a constant timeout, so beyond some round trip it always expired before the validation.

**Fix.** The gateway asks for as long as the read has taken so far, which is at least two rounds and grows with each retry, up to 2 s.

**Cost.** A gateway that fails between the rounds of a slow read blocks the writers of its items for up to 2 s.

**Tests.** `test_read_locks_outlast_a_round_trip`, `test_each_read_lock_has_the_timeout_of_its_request`.

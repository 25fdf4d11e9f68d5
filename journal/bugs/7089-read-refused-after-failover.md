# Bug 89: TransactGetItems was refused with a false "deadline passed" after a failover

**Found by** the independent test of large clusters.

**Symptom.** A read that had first tried a silent leader, and then yielded to a transaction, failed after 0.4 s of its 5 s.

**Cause.** A lost try marked its call as possibly executed, which replaces every later error by `Unknown`. The read transaction retries only `Contended`.

**Fix.** A read is never marked so. An overloaded read now also keeps the name of its limit after a lost try.

**Cost.** None.

**Test.** `test_read_that_yields_after_a_lost_try_is_retried`.

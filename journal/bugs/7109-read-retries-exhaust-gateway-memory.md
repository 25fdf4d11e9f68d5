# Bug 109: the retries of one read made a gateway refuse others

**Found by** the independent test of transactions.

**Symptom.** One read of 3.5 MB reached a `gateway_memory_bytes` of 40 MB after 12 internal retries, and other clients' writes were refused.

**Cause.** The items of every round were charged, and released only at the end of the operation.

**Fix.** A retry drops its items and releases their charge. So does a new attempt of a write transaction, for the items of its no votes.

**Cost.** None.

**Test.** `test_retry_of_a_read_releases_the_memory_of_its_items`.

# Bug 26: a multi-key read took twice its deadline

**Found by** the independent tests of the API and of histories.

**Symptom.** With a few concurrent BatchGetItem or TransactGetItems calls and a silent group, one ended after 10 s. A SIGTERM, which drains for 6 s, closed its connection without a response.

**Cause.** When memory is scarce, the read first reads a sample, can wait for capacity, and then reads its keys. Each read started a new deadline.

**Fix.** All reads of a request share one deadline, pages included. The sample of a multi-key read gets at most 2 s of it, so that the keys of healthy groups are still read.

**Cost.** None.

**Test.** `test_multi_key_read_has_one_deadline_for_its_sample_and_its_keys`.
`test_pages_wait_for_capacity_and_slow_ones_release_it` required pages that succeed after 6.5 s, beyond the deadline. It checks the same schedule with a latency of 2 s in place of 3 s.

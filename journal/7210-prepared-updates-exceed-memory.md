# Bug 210: small transactional updates of large items took a node to ten times its memory

**Found by** the independent test of clients. 200 clients each added to a counter in ten items of 400 KB, and the leader reached 2,429 MiB with `--memory 256MB`.

With 2,000 connections and a crash, transactions also stayed in doubt for 47-69 s; that is now under 3 s.

**Cause.** An update's prepare logs only its action, so no backlog grew, and hundreds were admitted. Their commits log the whole items, and cannot be refused.

**Fix.** A leader counts the items of its prepared updates, and refuses further such prepares at 1/32 of its shard's memory (`pending_update_bytes`). A prepare that updates under 16 KB is exempt.
An attempt stops counting after 5 s, so that undecidable ones do not keep the limit. While the limit is reached, the mean item size of a leaf decides before any item is read. Without that, the same load committed 31 transactions in 12 s; with it, over 200, as before the fix, and no node exceeded 246 MiB.
A refused prepare is not executed, and the count is only in memory.

**Cost.** Such a load gets `ThrottlingException`, and so can a small update in a leaf of large items meanwhile.

**Left.** The limit is for each group, and one transaction may exceed it: 100 updates of 400 KB log 40 MB, which DynamoDB refuses. No fix of that was tried, and `test_one_prepare_does_not_exceed_the_limit` is expected to fail.

**Tests.** `partition/tests/partition/pending_updates.rs`.

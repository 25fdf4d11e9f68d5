# Bug 210: small transactional updates of large items took a node to ten times its memory

**Found by** the independent test of clients. 200 clients each added to a counter in ten items of 400 KB, and the leader reached 2,429 MiB with `--memory 256MB`.

With 2,000 connections and a crash, transactions also stayed in doubt for 47-69 s; that is now under 3 s.

**Cause.** An update's prepare logs only its action, so no backlog grew, and hundreds were admitted. Their commits log the whole items, and cannot be refused.

**Fix.** A leader counts the items of its prepared updates, and refuses further such prepares at 1/32 of its shard's memory (`pending_update_bytes`). A prepare that updates under 16 KB is exempt.
An attempt stops counting after 5 s, so that undecidable ones do not keep the limit. While the limit is reached, the mean item size of a leaf decides before any item is read. Without that, the same load committed 31 transactions in 12 s; with it, over 200, as before the fix, and no node exceeded 246 MiB.
A refused prepare is not executed, and the count is only in memory.

**Cost.** Such a load gets `ThrottlingException`, and so can a small update in a leaf of large items meanwhile.

**One oversized transaction.** 100 updates of 400 KB logged 40 MB in one group, and DynamoDB refuses that. A group now votes no, with the reason `ValidationError`, if the items that a prepare updates exceed 4 MB.
A no vote logs nothing, and a used token or an earlier try takes precedence over it as over a failed condition. No group knows the others' sizes, so an oversized transaction that spans groups can still commit.
It then loads each group no more than a legal one does.

The expected failure demanded the refusal of three items of 100 KB under a limit of 200 KB. DynamoDB accepts that transaction, and no retry could ever have passed, so its replacement tests both sides of 4 MB.
`test_commit_of_small_updates_to_large_items_is_spread_over_entries` updated 8 MB, and now updates 4 MB against the same entry limit of 1.5 MB.

**Tests.** `partition/tests/partition/pending_updates.rs`.

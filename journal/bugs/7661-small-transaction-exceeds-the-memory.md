# A small transaction on a table with many indexes exceeds the memory

**Found by** two independent tests, of the seams between features and of suspected faults. This bug is open, and is a case of [bug 560](7560-index-entries-exceed-the-memory.md).

**Symptom.** One transaction of 2 KB gives ten large items the key of 20 indexes that project whole items. With `--memory 512MB`, a node reached 1,344 MiB. On slow links, other tables had 1 to 3 of about 95 writes applied a minute later. Each figure is one run after the fix of [bug 630](7630-log-entry-exceeds-a-frame.md).

**Cause, from reading.** Admission counts the request, and the commit queues a copy of each item for each index. A commit cannot be refused, so the limit of the replication backlog does not apply.

**No fix was tried.** Either a prepare is admitted by the size of its entries, or a queue stores each item once.

**Test.** `test_small_transaction_queues_no_copy_of_each_large_item_for_each_index` is expected to fail: its commit stores 80 MB. The test of bug 560 measures resident memory, but with a large request.

# Bug 252: concurrent pages of tiny items took a node beyond its memory

**Found by** the independent test of clients. 1,000 clients that scanned items of 4 bytes took a node with `--memory 256MB` to 342 MiB, against 172 MiB with items of 1 KB.

**Cause.** A Query or Scan reserved the size of its items under DynamoDB's rule, at most 1 MB, and its sample of 256 KB reserved nothing. But an item also takes about 64 bytes for its handle, its encoding and its allocation.
So a page of 262,144 items took 17 MB, and a sample over 4 MB.

**Fix.** A sample ends after 4,096 items. A page reserves the larger of its size and 64 bytes for each item that it can have: the worst case without a sample, and otherwise by the sample's mean size.
It counts against the budget of buffered responses while it waits to be encoded. The same load now reaches 186 MiB.

**Cost.** Fewer pages without a `Limit` start without a sample, so under concurrency a page of over 256 KB more often takes a second round trip.
On an overloaded machine, 30 such clients got 4.6 times as many items as before, and 1,000 got 0.4 times as many; both were throttled more often.
A sampled page ends at twice its estimated item count, and not before 32,768 items. It is shorter than 1 MB only if its later items are far smaller than the sampled ones.

**Test.** `test_simultaneous_pages_of_tiny_items_are_admitted_by_their_item_count`.

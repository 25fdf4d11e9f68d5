# Memory outside the budget

**Found by** the independent tests of limits, streams and the store.

**Symptom.** With keys of 2 KB, an idle node took twice its `--memory`. So did, by less, many readers of a stream, the read-ahead of compressed tables, and a mass expiry with ten indexes.

## Pages of many readers

**Cause.** When the memory for pages was scarce, each request read a sample of 256 KB without a reservation. GetRecords also held its page uncounted during two further reads, and counted an archived block only while it was compressed.

**Fix.** Samples share a limit. Beyond it, a request first reads 16 KB, and waits only if its page is larger, so small Queries never queue. GetRecords, and index reads that fetch items or check a snapshot, keep their page counted. A block is admitted by its decompressed size.

With 3,000 readers and `--memory 256MB`, the peak fell from 598 to 216 MB, in one run each. Scans reached 234 MB.

**Tests.** `test_simultaneous_samples_of_pages_are_limited_and_delay_no_small_page` and `test_block_is_admitted_by_its_decompressed_size`.

**Cost.** Beyond about one concurrent sample for each 4 MB of the budget, a page of over 16 KB takes one more round trip.

A search with other kinds of request, 1,500 at once, found two more cases. A page has at least one item, so samples of 16 KB still took 530 MiB with items of 390 KB, if the gateway was also the leader. A batch counted no item
below 16 KB, and took 347 MiB. A leader's shard now limits the replies to reads that it holds, as it did for writes, and a batch counts its items together. The tests are
`test_leader_holds_few_pages_for_its_own_gateway_at_once` and `test_batch_counts_its_small_items_together`.

An independent test of these fixes found three more.

- Paced Scans waited at their gateway uncounted, which took 672 MiB. A page beyond a quarter of the shard's memory is now refused, and the peak is 195 MiB (`test_gateway_holds_a_bounded_size_of_paced_pages`).
- A Query of a local index fetched 32 items of 390 KB for a page of three, and 64 clients got one page a second. It now reserves its page first, and fetches as many items as complete it. They get 288
  (`test_fetches_complete_the_page_and_exceed_it_by_at_most_one_item`; the reservation has no test). A page of more than three fetched items takes one more round trip.
- The first version reported a refused block as a failure of the archive. It is now a `ThrottlingException`.

The independent test of clients and streams then found that the fix for local indexes had caused [bug 900](7900-local-index-fetches-after-large-items.md), and was incomplete. It sampled only the first item, so three small items before large ones
gave no reservation and 32 fetches at once, and 64 clients again got less than a page a second. The sample now continues while the page seems to stay below 256 KB, and a page that it shows to be larger waits for capacity.
A step fetches at most three items for each earlier one, and an item that does not fit the page is dropped when it arrives, instead of refusing the request. The second pass knows the sampled sizes, so it fetches no such item again.
The tests are `test_concurrent_pages_wait_for_memory_wherever_their_large_items_start`, which failed before, and `test_pages_of_mixed_sizes_are_full_and_return_each_item_once`.
A page of more than 12 fetched items takes at most one more round trip. After many small items, one step can still transfer 32 large ones, because the gateway learns an item's size only by reading it.

## Small nodes under write pressure

**Cause.** This was not live data. With every free page returned at once, three kinds of load peaked at 160 to 202 MiB, against 226 to 267. A node keeps free memory until it nears its limit, and one size class cannot use that of another.
It checked every 100 ms, with a margin of 16 MiB at the smallest setting, and a burst passed the limit in between. The reported excess of 13 to 46% was not reproduced; the worst run had 4%.

**Fix.** The margin is at least 32 MiB, and a node that grows near its limit checks every 5 ms (`test_check_is_early_only_for_growth_above_the_target`). In three alternating runs with large batches, the highest peaks fell from 254-259 to 238-241 MiB, at the same rate of writes.

**Cost.** A node below 512MB returns memory sooner.

## Read-ahead of compressed tables

**Cause.** A window was limited by the stored size of its blocks, and kept every decompressed value.

**Fix.** A read that may pause does so once its values exceed the window. The test is `test_read_ahead_of_a_compressed_table_is_limited_by_its_decompressed_values`. The first version paused at the end of its range, which the store's model test found.

## Indexes of tables with long keys

**Cause.** A block that ended within a hash key put that whole key into the table's index, which stays in memory.

**Fix.** Such a block continues to the next hash key, or until it is 128 times as long as that entry. The index then takes under 1% of any table, and the format is unchanged. A second level of the index would remove that 1% too, but costs a new format and a further read.

With 2 GB of items and `--memory 256MB`, the idle node fell from 501 to 239 MiB, in one run.

**Tests.** `test_tails_of_a_table_with_long_hash_keys_take_under_a_fiftieth_of_its_size`, which was expected to fail, and `test_index_takes_under_a_hundredth_of_a_table_whatever_its_keys_and_values_are`.

**Cost.** With keys of 2 KB and many items for each, a point read fetches up to 270 KB instead of 8. Existing tables keep their index until they are merged. The indexes still grow with the data, and take their memory from the item cache.
`test_memory_of_the_index_of_a_table_grows_more_slowly_than_its_data` shows that, and is expected to fail.

## Lists of tombstones

**Cause.** Each index of each group could list 32 MiB of tombstones.

**Fix.** The lists of a group share one limit, and scans find the rest ([bug 673](7673-failover-leaks-tombstones.md)). With ten indexes and `--memory 256MB`, the expiry of 300,000 items no longer raised the peak of the load, 231 MiB, in one run. It had reached 429 and 456 MiB.

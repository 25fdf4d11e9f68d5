# Overlapping the cache misses of item lookups

## Problem

`ItemCache::find_index` was the largest function of ours in `purlane`, and the second in a 4-item transaction. A lookup took up to 900 ns. It reads
the table's control bytes, its bucket, the slot and the value, and each address depends on the previous read.

## Change

Commit 045e51c takes each of those steps for many keys in one loop, so the processor waits for them at the same time. The keys are those of a turn's
requests, of an entry that a leader applies, or of a page. The lookup itself is unchanged. The write buffer also preloads the memory of its next value.

The method is that of entry 060, with thin LTO.

| Share of the core threads' samples | Transaction: before | After | `purlane`: before | After |
| --- | --- | --- | --- | --- |
| Lookups, with the preloading | 3.5, 3.9, 3.8 | 2.0, 1.8, 1.7 | 4.0 | 2.1, 2.0 |
| Evaluating an action, the first read of its item | 1.1, 1.1, 1.2 | 0.5, 0.7, 0.4 | 1.4 | 1.1, 1.3 |
| Applying, which includes some lookups | 15.5, 16.6, 16.4 | 13.3 | 7.3 | 5.8 |

Preloading the write buffer accounts for roughly one point of the last row. The lookup and evaluation rows include builds with entry 332's experiments.

| CPU us at a fixed rate, alternating | Before | After |
| --- | --- | --- |
| A transaction, at 8,000/s | 303, 269, 307 | 296, 263, 302 |
| A request of `purlane`, at 18,000 item writes/s | 67.5, 66.8, 68.8 | 62.6, 65.5, 64.9 |

That is 2% and 2-7%. A compiler shared the cores, and the later build also had three commits about cold reads and compaction. The p99 of PutItem
was 66, 33 and 24 ms before, and 94, 78 and 58 after. Both builds of entry 331 stalled for over a second on that machine, so these runs do not rank tails.

## Not kept

| Option | Result |
| --- | --- |
| Preloading the next effect's value while one is copied | Applying had 13.5-14.2% of the samples with it, and 13.3% without |
| An ordered index of locks, for Query | Not built: `find_locked_key` was not among the functions with 0.3% of `purlane`'s samples |

Entry 220 found no gain from prefetching the items that cross threads. Those are one miss each, whereas these are chains.

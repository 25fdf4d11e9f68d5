# Bug 282: the scan for expired items had no limit in bytes

**Found by** the independent test of clients. Three idle nodes with 1,200 items of 390 KB and a time to live read about 500 MB/s, indefinitely.

**Cause.** A page was charged only by its number of items.

**Fix.** A page costs at least one item for each 32 KB of items that have not expired, which is 16 MB/s for each budget. Expired items are read once, so they are deleted as fast as before.
That limits the items' bytes. The three nodes still read 230-250 MB/s from their files, so the first script, which counts those, still reports the bug.
Any Scan of these items reads six times their size from files. That factor is a matter of speed, and its cause was not found.

**Cost.** A pass over live items above 32 KB takes longer, up to 12 times at the largest size.

**Test.** `test_large_items_slow_the_scan_unless_they_have_expired` in `crates/api/tests/protocol/expiry.rs`.

# Bug 274: one growing hash key stopped time to live for a node's share of the table

**Found by** the independent test of clients. One hash key got 750 puts/s with ascending sort keys. Of 300 expired items under other hash keys, 92 remained after 75 s.

**Cause.** A pass only moved forward, at 500 items/s. It followed the insertions for as long as they lasted, so it neither reached later keys nor started again.

**Fix.** The rest of a hash key that fills a page is read from both ends in turn, and one of the two directions always passes the insertions.
Its unread range is also split every 16 pages, which separates ascending insertions from descending ones at higher sort keys.
Ending at the hash key's last key would not do: the insertions can precede a fixed item, as `event#TIME` precedes `profile`. The condition of a deletion is unchanged.

**Limit.** The rate is still 500 items/s, so a pass takes longer as a table grows, and items that expire faster than that accumulate.

**Cost.** At most one partial page for a hash key that fills a page, and one for each split.

**Tests.** `test_hash_key_that_grows_faster_than_the_scan_stops_no_deletion` fails without the fix. `test_one_pass_covers_a_large_hash_key_except_for_its_unavailable_group` checks that no key is skipped.

# Bug 148: one damaged block stalled a salvage

**Found by** the independent test of the fixes of storage. A damaged first block of a file made every scan wait 30 s for a report.

**Fix.** Those scans share 3 s; see [bug 68](7068-salvage-omits-recent-tables.md). The finder's case now ends. 

**Test.** `test_scans_that_fail_on_a_later_damaged_block_share_one_short_wait`.

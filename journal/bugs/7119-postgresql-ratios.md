# Bug 119: the README's ratios to PostgreSQL were too high

**Found by** a repeated measurement that swept the client counts and used longer windows. The earlier one took PostgreSQL's best of only two to four client counts, in windows of 2-3 s.

**Fix.** The README and `docs/reference/performance.md` have the swept figures and their method: 1.5-2.1x for transactions, in place of 2.5-3.9x, and 3.2-4.1x for puts. They were measured before the fixes of this series,
and say so. A document needs no test.

# `coppice bench` reported a stream lag of 0 ms after failovers

**Found by** the independent test of the core, in one run under faults. Without faults the median was 124 ms.

**Cause.** The consumer subtracted a record's commit timestamp from its wall clock, and took a negative result for zero. Commit timestamps come from the hybrid clock, which each election moves ahead of the wall clocks for good. So every lag was too low by that lead.

**Fix.** A record also has the second of the server's wall clock. The consumer takes the most by which a commit timestamp has followed the end of that second as the lead, and adds it.

**Test.** `test_lag_omits_the_lead_of_the_commit_timestamps`. On five nodes at a low rate, the median was then 36 ms under eight faults, and 34 ms without any.

**What remains.** The lead is known only once a second has ended, and only to the interval between two records. Until then the lag is too low, as before.

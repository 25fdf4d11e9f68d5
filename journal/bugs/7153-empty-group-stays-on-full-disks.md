# Bug 153: an empty group never left full disks

**Found by** the independent test of the fix of bug 81, which caused it: an empty table refused writes although three nodes had room. No release had this bug.

**Cause.** The rule for shedding skips empty groups, since moving them frees nothing, and the replacement of a full voter had copied that condition. But such a group must move in order to write.

**Fix and test.** Those of bug 152.

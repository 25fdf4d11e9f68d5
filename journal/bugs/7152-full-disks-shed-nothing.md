# Bug 152: once the disks were full, added nodes got no data

**Found by** the independent test of the fix of bug 81, which caused it: on volumes of 400 MB, writes stayed refused after three nodes were added. No release had this bug.

**Cause.** A full voter makes its group unhealthy, which stops balancing. The repair step replaced it only below the planner's own threshold, a tenth of the volume, whereas a small volume is full below an eighth.

**Fix.** The leader's report alone decides: a full voter is replaced if another node has room.

**Test.** `test_full_voter_is_replaced_above_the_threshold_of_shedding_and_in_an_empty_group` in `controller/tests/planner/full_disks.rs`.

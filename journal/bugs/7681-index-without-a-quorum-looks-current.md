# An index without a quorum looked current

**Found by** the independent test of the console.

**Symptom.** With two of three nodes down, `status` and the console showed an index as active, with a lag of 0 ms.

**Cause.** The lag is the maximum of the leaders that answer, and none did.

**Fix.** While any group is unavailable, the lag and the sizes of indexes and streams are shown as unknown. The JSON keeps its numbers, beside `unavailable_group_count`.

**Test.** `test_lost_quorum_names_the_dead_nodes_and_marks_totals`.

**What remains.** The same finder twice saw `status` show a group as unavailable while no call failed, probably between two leaders. That was not reproduced.

# Consistent reads of a global index are slow on many machines

**Found by** the independent test on 96 machines.

**Symptom.** With 97 groups, a consistent Query took 1.7 s in the median and 3.1 s at p99. Its deadline is 5 s, and 6 TB have 1,500 groups.

**Cause.** Such a read needs three rounds of marks. Each round waited for its slowest group, and then paused for 0.5 ms for each group. Each mark also carried the watermarks of every feed.

**Fix.** The next round starts once nine tenths of the marks have arrived, and pauses for 0.1 ms for each group while a read waits. A group gets only the watermarks of the tables that have their root there, and those that it has asked for.
A standby coordinator now waits longer in a large cluster, where the usual pause had nearly reached its timeout. See [decision 1210](../decisions/1210-deliveries-and-rounds-for-each-group.md).

These are single runs of the simulator with over 1,500 groups on 60 machines, of which a tenth is three times slower. The last column is the p99 of the other requests during the reads.

| CPU time of a frame | Indexes | Coordinator | Median read | Slowest read | Other requests |
| --- | --- | --- | --- | --- | --- |
| 0.3 ms | 201 | Earlier | 3.30 s | 3.78 s | 21-25 ms |
| 0.3 ms | 201 | Now | 1.68 s | 2.28 s | 99-107 ms |
| 0.6 ms | 1 | Earlier | 4.14 s | 4.97 s | 115-134 ms |
| 0.6 ms | 1 | Now | 3.51 s | 4.16 s | 442-456 ms |

**Tests.** `test_consistent_index_read_meets_its_deadline_with_1500_groups_on_slow_machines` runs the second row, and allows two thirds of the deadline, which the first row exceeds.
`test_marks_carry_each_feed_only_to_the_group_that_needs_it` and `test_rounds_overlap_while_a_few_groups_are_slow` run the coordinator alone.

**Cost.** While reads wait, the coordinator's node is busier, and the requests that use it are slower. In the last row it was saturated.

**Wrong guess.** The copies of the watermarks were expected to fail the earlier coordinator by far at 201 indexes. It still met the deadline, so most of the gain comes from the pauses.

**What remains.** One node sends every mark, and a read still needs three rounds. With a typical network delay of 30 ms, the reads took up to 4.7 s. A run with 1,500 machines was stopped during its founding because it was too slow, so one group for each machine was not measured.
The coordinator would then handle 3,000 frames in each round, which takes 0.9 s at 0.3 ms each. Relays that each mark a share of the groups would remove that.
`test_consistent_read_of_a_table_in_one_group_needs_fewer_marks_than_there_are_groups` counts about 600 marks for one read with 200 groups, and is expected to fail.

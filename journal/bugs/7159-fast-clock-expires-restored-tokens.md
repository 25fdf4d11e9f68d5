# Bug 159: A node that started with a fast clock made a restore drop every token

**Found by** the independent test of the backup's fixes. After one node had restarted 1 h ahead, 20 trades that were repeated after a restore applied again.

**Cause.** A restore measured a token's age on the hybrid clock. A process starts that clock at its wall clock, and all nodes adopt the latest.

**Fix.** The age is summed over the points from the token's record to the restored one. Each step is the lesser advance of the hybrid clock and of the agreed seconds, so a jump of either alone expires nothing. A scanned token's record has the time of its scan as its sequence.

**Cost.** No age accrues before the first point of a backup, or the first after dropped changes. A restore to the ten minutes after such a point loads all tokens of the scan's duration.

**Test.** `test_tokens_outlast_the_start_of_a_node_with_a_fast_clock` in `crates/sim/src/backup/tests/`.

# Bug 248: elections made restores exit with 1 although every clock was right

**Found by** the independent record of clients' requests. On five nodes under load with two or three overlapping faults, 34 of 350 seconds were disputed.
All nine of them that were restored had the right contents and exited with 1. With one fault at a time, none of 93 seconds was disputed.

**Cause.** A new leader continues from its group's high-water mark, which was up to 1 s ahead of the clock, and every other hybrid clock follows. A failover takes much less than a second, so the gains
added up: 66 s in a run of 141 s with 308 elections. The fix of bug 246 disputes a second if the clocks gain over 5 s between two exchanges with all groups. It cannot do otherwise,
since the sides of a partition can really differ by that gain.

**Fix.** The mark is 50 ms ahead. The check of bug 246 and its limit are unchanged. In two runs with the same seeds as before, the clocks gained 0.2 s instead of 40 s and 66 s, and none of 271 seconds was disputed instead of 30 of 261.
That also shrinks the differences that bugs 129 and 246 leave unreported.

**Cost.** A group under writes adds its state record to a log entry up to 20 times a second instead of once. The effect on throughput was not measured.

**The first fix cost a salvage more tokens.** A salvage trusts a group without a quorum up to its mark less the margin, and still subtracted 1 s. In the independent test of that fix, about 40 of 46 repeated trades
applied twice, against 7 before. The state record now ends with its margin, within format version 7, and one without it has the earlier 1 s. Such a salvage drops the tokens of the last 50 ms.

**Tests.** `test_elections_with_right_clocks_dispute_no_second_of_a_partition` in `crates/sim/src/backup/tests/clock_offsets.rs`.
`test_group_without_a_quorum_is_verified_until_shortly_before_its_last_write`, and the test in `crates/partition/src/state.rs`.

**Superseded.** [720](../decisions/720-proven-bounds-for-restore-points.md) replaced the disputes by hybrid clocks with proven bounds, and moved their simulator tests to `bounds.rs`.

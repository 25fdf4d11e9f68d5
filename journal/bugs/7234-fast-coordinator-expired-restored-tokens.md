# Bug 234: after a coordinator had started with a fast clock, a restore dropped every earlier token

**Found by** the independent test of the operator's tools. The coordinator started with its clock 1 h ahead, and was corrected 15 s later. After a restore of a later second, 20 of 20 trades that were 33 s old applied again.

**Cause.** The fix of bug 159 took the lesser advance of the hybrid clock and of the seconds as the time between two points. Both jump when the node that starts with the fast clock also names the seconds.

**Fix.** A step between two points adds at most 1 s to the age of a token. The archive cannot tell such a jump from an outage, and on one machine no point is disputed, so seconds without a point add no age.
The restore computes the ages, so this covers existing archives too.

**Cost.** A restored token from the ten minutes before a gap can outlive the original by up to the gap's duration, and at most by ten minutes.

**Not examined.** A token's record is placed among the points by its group's hybrid clock. By the code, a group whose clock is behind during a partition (known issue 246) thus makes the tokens of that partition older, by up to its duration.

**Test.** `test_tokens_outlast_a_jump_of_both_the_hybrid_clock_and_the_seconds` in `crates/sim/src/backup/tests/tokens.rs` fails without the fix. It runs with and without a correction of the clock.
The finder's script passes on one, two and three nodes.

# Bug 697, second half: some seeds checked no index, stream or backup

**Found by** the independent tests, when they compared the simulator's scenarios with the guarantees.

**Cause.** The seeds of old copies and of lost groups share a function that runs the workloads, and it started no feed and no backup. The profile of five controller replicas switched both off.

**Fix.** That function now runs and verifies them whenever the profile has them, and the large profile keeps them. The new seeds of [bug 420](7420-rollback-omits-a-node.md) use it too.

**Limit.** Only those new seeds also follow indexes and streams from before the snapshots through the rollback. No seed follows a backup through a rollback, or a feed or a backup through the recovery of a group.

**Test.** `test_omitted_node_seeds_pass` in `crates/sim/tests/seeds.rs` requires that feeds and a restore were verified.

**Not explained.** In one of about 200 runs of lost-group seeds with this change, a feed request for one key was redirected to the same group for 150 s, after the recovery and a later round of faults. It gave no wrong answer.
The next change altered that seed's timing, and it has not shown again.

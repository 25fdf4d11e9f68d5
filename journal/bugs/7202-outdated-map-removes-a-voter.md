# Bug 202: a leader with an outdated map removes the third replica

**Found by** the simulator: at seed 240 of commit 75a7f97, three live voters became two.

**Cause.** The group had just grown from two voters to three when its leadership moved. The new leader's map still had the placement of two, so it removed the new voter, which then had to be copied again.
After a restart of all nodes the same happened with their stored maps, for as long as the controller had no leader.

**Fix.** A leader takes a step that lowers its group's fault tolerance only once the controller has updated its node more than an election timeout after its election. Earlier leaders followed committed maps, so that update has them all.
The change only delays steps, so it adds no configuration that was not possible before. An outdated placement can still start a safe move, which the newer map reverses.

**Cost.** Such a step waits for up to a second and one report, and while the controller has no quorum.

**Tests.** `test_leader_with_an_outdated_map_keeps_the_third_replica` in `node/tests/cluster/reboots.rs`, and
`test_group_gives_up_its_fault_tolerance_only_for_a_placement_that_is_known_to_be_current` in `replica/tests/cluster/concurrent_moves.rs`.

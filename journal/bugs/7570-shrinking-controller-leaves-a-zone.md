# Bug 570: a controller that shrank from five replicas to three left one of its zones

**Found by** a stricter test of the planner, which checks each plan and not only the converged placement ([entry 970](../decisions/970-tests-that-lost-lines.md)). No release has five replicas.

**Symptom.** Nine machines in three zones give the controller two, two and one replicas. A drain of the machine with the single one leaves eight machines, and so three replicas.
Their target was two in one zone and one in another, although the third zone had two more machines. Until a later plan moved one back, the loss of one zone would have stopped the controller. No data was at risk.

**Cause.** `remove_surplus_members` removed a leaving member first, whatever its zone.

**Fix.** It first removes the members that share the most failure domains. A leaving member that is alone in its zone thus stays in the target, and is replaced within that zone, as in a data group.

**Tests.** Both tests of `controller/tests/planner/spread.rs` failed before the fix. `test_controller_keeps_three_zones_while_a_drain_takes_it_from_five_replicas_to_three` shows it on simulated nodes, with the planted bug `shrinking-controller-leaves-a-zone`.

# Bug 132: two nodes without a common peer stay cut off

**Found** in entries 160, 401 and 510. Partly fixed.

**Cause.** Both hops of a detour had to be direct connections.

**Fix.** From the fourth round, a search accepts a *long* detour, each of whose hops may be an ordinary detour that already exists. Members of one group have one wherever they need it, so a gateway reaches a leader through any
follower that it reaches. A relay still passes a frame on unchanged and once, and a long detour is never a hop of another, so no frame loops or arrives twice. Deadlines are those of the frame's own header, as before.

The independent test of this fix found that a detour which a late round had found stayed long although both hops were direct, and so could not be a hop itself. A long detour is now probed as an ordinary one too, and becomes one if that probe returns.

**Cost.** None on a healthy network. A relay starts no search for a long probe, since probes of a dead node would then cause each other, and a sparse cluster sends none.

**Tests.** `node/tests/cluster/detours.rs`.

## What remains

- **A node that pauses for under 250 ms beside cold reads.** Its measurements equal those of a node whose timers are late because of its own cold reads, and a handoff of that node degrades the next leaders in turn.
  Entry 421 built a narrower rule, which degraded evenly loaded nodes eight times in an hour. `test_pausing_node_is_degraded_although_all_nodes_have_many_cold_reads` in `node/src/slowness/tests.rs` is expected to fail.
- **The first request over a link that has failed in one direction** waits for the 2.5 s of its try, and then succeeds. Entry 510 rejected an earlier probe, because it adds to an overload. That wait no longer reproduces in the node tests' cluster, and the change that ended it was not identified.
  With seven nodes, a write took 0.5 to 0.9 s for each gateway and each direction (`test_first_write_over_a_link_that_has_failed_in_one_direction_ends_before_its_try_times_out`).

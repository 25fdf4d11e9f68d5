# Bug 169: a group that waits for its third replica moves no other

**Found by** the independent review of a later part of the fix of bug 5, which caused it, by reading.

**Cause.** A replacement within a short placement made the leader drop a voter that spread the group, so the planner now fills the placement first. That can wait without limit for a machine that is down.
A drain or a full disk on another member then waits too, although a node of the same machine could take over.

**Open;** no fix was tried. `test_drain_within_a_machine_proceeds_while_a_short_group_waits_for_another_machine` in `controller/tests/planner/failure_domains.rs` is expected to fail.

# Bug 130: calls to a group without a quorum fill clients' pools

**Found** in entries 143 and 301.

**Cause.** A gateway refuses new calls after 2 s without a leader, but those that arrived earlier wait for their deadline.

**Open;** no fix was tried. `test_calls_to_a_group_without_a_quorum_do_not_wait_for_their_deadline` in `node/tests/cluster/known_issues.rs` is expected to fail.

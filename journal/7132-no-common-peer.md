# Bug 132: two nodes without a common peer stay cut off

**Found** in entries 160, 401 and 510.

**Cause.** A frame takes at most one relay, and no leadership moves for a gateway. The same entries describe the undetected slow nodes and the one-way failure.

**Open;** no fix was tried. `test_gateway_reaches_a_leader_with_which_it_has_no_common_peer` in `node/tests/cluster/known_issues.rs` is expected to fail.

# Bug 99: a gateway-only node never serves again if the data nodes moved while it was stopped

Found by the independent test of replication.

**Cause.** The gateway's stored map listed it, so it asked its join addresses for no reply. The controller had dropped it, so nobody pinged it.
It also skipped a join address that its old map gave to any member.

**Fix.** A member answers the ping of a node that its map lacks and whose map is older. A restarted node that has not reached the controller after 3 s pings all its join addresses.

**Cost.** None.

**Test.** `test_gateway_that_has_left_the_map_finds_moved_nodes_through_its_join_address` in `crates/controller/tests/cluster/addresses.rs`.

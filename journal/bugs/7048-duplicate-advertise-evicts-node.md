# Bug 48: a new node with a copied `--advertise` evicts the running node

Found by the independent test of the operator's tools. The two nodes superseded each other, the healthy one destroyed its replicas again and again,
and writes failed.

**Cause.** Each registration marked every other node at its address as down. Peers also keep one session for each address, so the two
processes closed each other's connections.

**Fix.** A node dials its own advertised address, before it contacts any peer and then every 2 s. If another process answers under that address, the node
exits with an error that names the flag. For networks in which a node cannot reach that address, the controller also ignores a registration
until the holder of the address has missed two reports.

**Cost.** An emptied node that restarts at once registers up to 1.25 s later (12.5 s among 1,000 shards). One loopback handshake every 2 s.

**Tests.** `crates/coppicedb/tests/process/duplicate_address.rs`, and `test_new_node_does_not_displace_a_node_that_reports_from_its_address` in
`crates/controller/tests/cluster/addresses.rs`.

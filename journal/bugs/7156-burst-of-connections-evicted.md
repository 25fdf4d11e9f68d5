# Bug 156: a burst of new TLS connections was evicted

**Found by** the independent test of the fix of bug 104, which caused it: 308 of 600 simultaneous calls of the SDK for JavaScript failed at `--memory 256MB`. No release had this bug.

**Cause.** A client with one thread opens all its sockets, and then does their handshakes in turn. That took over the one second after which a connection without a signature could be evicted.

**Fix.** There are two limits. That of descriptors, a quarter of all connections, keeps its second. That of buffers applies only once a connection has sent a byte, and evicts after 10 s; the others wait in turn.
A longer time alone would have let a pool of silent connections block the listen queue.

**Cost.** A few hundred unfinished requests without a key can delay new connections by 10 s, and thousands by more.

**Test.** `test_burst_of_connections_whose_first_requests_take_seconds_is_served` in `coppicedb/tests/process/connections.rs`.

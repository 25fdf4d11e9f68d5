# Bug 104: connections without a key took unbounded memory, or every slot

**Found by** the independent test of guards: 14,000 incomplete TLS handshakes took 1,030 MiB at `--memory 512MB`, and connections that each sent one unsigned request locked out all clients for five minutes.

**Cause.** One limit covered all connections, ignored `--memory`, and never closed one.

**Fix.** A connection holds a ticket until its first valid signature. Tickets are limited to a quarter of the connections and to the size of the request buffers, at 96 KB each. At the limit,
a new connection evicts the oldest holder, once that is a second old. Without that second, a burst of real clients would evict its own handshakes; bug 156 refined that.

**Limit.** A flood of new connections still lengthens the listen backlog; established clients are not affected.

**Tests.** `test_new_connection_replaces_the_oldest_one_without_a_signature` and `test_connections_whose_requests_were_accepted_are_not_replaced` in `coppicedb/tests/process/connections.rs`.

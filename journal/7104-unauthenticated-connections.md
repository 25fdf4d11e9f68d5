# Bug 104: connections without a key took unbounded memory, or every slot

**Found by** the independent test of guards: 14,000 incomplete TLS handshakes took 1,030 MiB at `--memory 512MB`, and connections that each sent one unsigned request locked out all clients for five minutes.

**Cause.** One limit covered all connections, ignored `--memory`, and never closed one.

**Fix.** A connection holds a ticket until its first valid signature. Tickets are limited to a quarter of the connections and to the size of the request buffers, at 96 KB each. At the limit,
a new connection evicts the oldest holder, once that is a second old. Without that second, a burst of real clients would evict its own handshakes; bug 156 refined that.

After that, a few hundred unfinished requests delayed every new connection by 10 s. So a quarter of the tickets for buffers is now reserved for 32 classes of source addresses, and a connection takes whichever ticket comes first.

**What remains.** A flood still delays the new connections of its own class, and one from 32 consecutive addresses delays all. Before its signature, a client's connection and a flooding one differ only in their address.
A flood of new connections also lengthens the listen backlog. Established clients are not affected.

**Tests.** `test_new_connection_replaces_the_oldest_one_without_a_signature` and `test_connections_whose_requests_were_accepted_are_not_replaced` in `coppicedb/tests/process/connections.rs`.
`test_unfinished_requests_delay_no_connection_from_another_address` passes, and `test_unfinished_requests_delay_no_connection_from_their_own_address` is expected to fail.

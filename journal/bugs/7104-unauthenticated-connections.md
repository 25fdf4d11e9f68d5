# Bug 104: connections without a key took unbounded memory, or every slot

**Found by** the independent test of guards: 14,000 incomplete TLS handshakes took 1,030 MiB at `--memory 512MB`, and connections that each sent one unsigned request locked out all clients for five minutes.

**Cause.** One limit covered all connections, ignored `--memory`, and never closed one.

**Fix.** A connection holds a ticket until its first valid signature. Tickets are limited to a quarter of the connections and to the size of the request buffers, at 96 KB each. At the limit,
a new connection evicts the oldest holder, once that is a second old. Without that second, a burst of real clients would evict its own handshakes; bug 156 refined that.

After that, a few hundred unfinished requests delayed every new connection by 10 s. So a quarter of the tickets for buffers is now reserved for 32 classes of source addresses, and a connection takes whichever ticket comes first.

A flood still delayed the clients of its own class. Without TLS, a client's first bytes differ from those of a flood without a key: the node peeks at them, and a head with a known key id and a recent date gets a ticket of a separate set.
That costs one system call and one parse for each connection. A plain connection holds a third of the 96 KB, so both sets together stay within the bound.

**What remains.** A TLS handshake names no key, so there a client's connection and a flooding one differ only in their address: a flood delays the new connections of its own class, and one from 32 consecutive addresses delays all.
The same holds for a health check, for a head that arrives in parts, and for a flood that has seen a key id. A flood of new connections also lengthens the listen backlog. Established clients are not affected.

Two further designs were considered, and not built. A ticket only after the whole ClientHello does not stop a flood that sends one. A shorter lifetime while the tickets are exhausted still delays clients, and brings back bug 156.

**Tests.** `test_new_connection_replaces_the_oldest_one_without_a_signature` and `test_connections_whose_requests_were_accepted_are_not_replaced` in `coppicedb/tests/process/connections.rs`.
`test_unfinished_requests_delay_no_connection_from_another_address` and `test_unfinished_requests_delay_no_connection_with_a_known_key` pass, and `test_unfinished_requests_delay_no_connection_from_their_own_address` is expected to fail.

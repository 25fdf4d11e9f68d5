# Bug 104: connections without a key took unbounded memory, or every slot

**Found by** the independent test of guards: 14,000 incomplete TLS handshakes took 1,030 MiB at `--memory 512MB`, and connections that each sent one unsigned request locked out all clients for five minutes.

**Cause.** One limit covered all connections, ignored `--memory`, and never closed one.

**Fix.** A connection holds a ticket until its first valid signature. Tickets are limited to a quarter of the connections and to the size of the request buffers, at 96 KB each. At the limit,
a new connection evicts the oldest holder, once that is a second old. Without that second, a burst of real clients would evict its own handshakes; bug 156 refined that.

After that, a few hundred unfinished requests delayed every new connection by 10 s. So a quarter of the tickets for buffers is now reserved for 32 classes of source addresses, and a connection takes whichever ticket comes first.

A flood still delayed the clients of its own class. Without TLS, a client's first bytes differ from those of a flood without a key: the node peeks at them, and a head with a known key id and a recent date gets a ticket of a separate set.
That costs one system call and one parse for each connection. A plain connection holds a third of the 96 KB, so both sets together stay within the bound.

## New TLS connections and health checks

Those still shared their tickets with any flood of their class, because a ClientHello and a health check name no key. Three rules now separate them (`coppicedb/src/runtime/unauthenticated.rs`).

- A whole ClientHello or a whole plain request gets a ticket of its own set, which an unfinished one cannot take. A waiting connection is peeked at again at growing intervals, because a post-quantum ClientHello needs two packets.
- A whole plain request needs nothing more from its client, so its holder is evicted after 0.1 s. Connections that idled after one unsigned request had held their tickets for 10 s.
- A valid signature records its source address. Under TLS, a quarter of the tickets is for those addresses, so a flood from any number of others leaves it free.

One node with `--memory 768MB` and keys had 2,500 stalled connections. This is the time of one `GET /health` on a new connection from the operator's address, once for each case:

| The flood sends | From | Before | After |
| --- | --- | --- | --- |
| 100 bytes of a ClientHello | The same address | Over 12 s | 5 ms |
| A whole ClientHello | 64 other addresses | Over 12 s | 83 ms |
| A request line, without TLS | The same address | Over 12 s | 1 ms |
| A whole unsigned request, without TLS | The same address | Over 12 s | 1 ms |
| A whole ClientHello | The same address | Over 12 s | Over 12 s |

**Cost.** Each new TLS connection has one more system call, and the addresses take 512 KB. The memory bound is unchanged, so an address that has not signed yet has half of the TLS tickets, where it had three quarters.
In the independent test, 140 kept-alive health checks from one such address took 10 s with `--memory 256MB`, where 180 had taken under 1 s. None failed.

**What remains** is the last row, and the same flood from the class of an address that has not signed, such as that of a load balancer's health check. It takes more than one connection for each 1.5 MB of `--memory`.
After its ClientHello, such a connection sends what a client in a burst sends for seconds: nothing. A shorter lifetime would therefore bring back bug 156. Charging a stalled handshake less than 96 KB would only raise the size of the flood, and was not built.
A flood that has seen a key id still delays plain clients, and a flood of new connections lengthens the listen backlog. Established clients are not affected.

**Tests.** In `coppicedb/tests/process/connections.rs`: `test_new_connection_replaces_the_oldest_one_without_a_signature`, `test_connections_whose_requests_were_accepted_are_not_replaced`, `test_unfinished_hellos_delay_no_tls_connection` and `test_unfinished_requests_delay_no_unsigned_request`.
Each rule has a test in virtual time in `unauthenticated.rs`, where `test_stalled_handshakes_delay_no_connection_from_their_own_address` is expected to fail.

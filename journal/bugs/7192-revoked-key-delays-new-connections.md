# Bug 192: clients with a revoked key delayed valid new connections

**Found by** the independent test of clients.

**Symptom.** While 1,000 keep-alive connections used a deleted key, each valid new connection waited for 10 s, and its write was refused.

**Cause.** A connection kept its ticket of [bug 104](7104-unauthenticated-connections.md) after a failed authentication.

**Fix.** The response to a failed authentication closes the connection.

**Cost.** Such a client connects again for each request.

**Test.** `test_connection_closes_after_a_failed_authentication`.

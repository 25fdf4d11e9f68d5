# Bug 133: a request whose client closed its sending half got no answer

**Found by** reading the manual and `api/src/connection.rs`.

**Symptom.** The connection closed without a response.

**Cause.** The end of the input was taken for a client that had timed out.

**Fix.** A read is served, unless the node is overloaded. Any other request whose FIN has arrived before it starts gets a retryable error that names the cause; a later FIN is [bug 157](7157-half-closed-write-gets-no-answer.md). It cannot be executed: a half close and a close send the
same FIN, and a client that has closed may already have read the item and concluded that its write failed (P7).

**Cost.** A node that is not overloaded executes the reads of clients that have left.

**Why the write has no fix.** Take two clients behind a TCP proxy, or a link that holds packets. The first sends a write, closes its sending half and waits. The second sends the same write, times out, closes, and reads the item
through another node. Then the link delivers. In both histories the server receives the request and a FIN at one moment. The first client expects the write, and the second has concluded that it failed ([bug 3](7003-timed-out-write-applies-after-a-read.md)).

- The FIN's distance from the request cannot separate them, since a retransmission carries both in one segment.
- An interim response makes the second client's kernel send a reset, but the first sends nothing that a proxy passes on. No wait for a reset is long enough, since the same link can hold it.
- The kernel's acknowledgment of that interim response looked like the missing evidence, so it was measured with plain sockets, 20 times for each case. On a direct connection, a client that had closed only its sending half always
  acknowledged the byte, and one that had closed always reset. Behind a TCP relay both were always acknowledged, by the relay. A node cannot tell that it is behind one, so it would execute the write of a client that has left.
- The dating of bug 3 does not help either. It cannot date the first request of a plain connection, which is what `nc -N` sends.

A refusal is true in both histories, and an execution only in the first. No AWS SDK closes its sending half.

**Tests.** `api/tests/protocol/half_close.rs`, where `test_write_whose_client_still_reads_is_executed` is expected to fail.

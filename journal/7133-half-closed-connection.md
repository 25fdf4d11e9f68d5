# Bug 133: a request whose client closed its sending half got no answer

**Found by** reading the manual and `api/src/connection.rs`.

**Symptom.** The connection closed without a response.

**Cause.** The end of the input was taken for a client that had timed out.

**Fix.** A read is served, unless the node is overloaded. Any other request whose FIN has arrived before it starts gets a retryable error that names the cause; a later FIN is [bug 157](7157-half-closed-write-gets-no-answer.md). It cannot be executed: a half close and a close send the
same FIN, and a client that has closed may already have read the item and concluded that its write failed (P7).

**Cost.** A node that is not overloaded executes the reads of clients that have left.

**Tests.** `api/tests/protocol/half_close.rs`, where `test_write_whose_client_still_reads_is_executed` is expected to fail. An interim response cannot tell the two cases apart either: a proxy accepts it for a client that has left.

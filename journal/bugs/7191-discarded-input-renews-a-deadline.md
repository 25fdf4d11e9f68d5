# Bug 191: bytes that are no request gave a waiting write a new deadline

**Found by** the independent test of clients.

**Symptom.** A write waited in the socket of a paused gateway. After 8 s a read missed it, and its client then sent a blank line or a TLS key update. The write applied when the gateway resumed.

**Cause.** The kernel reports the age of a connection's latest byte, and neither HTTP nor TLS shows the bytes that it discards.

**Fix.** Each API thread has a heartbeat. A request whose latest byte arrived while the thread did not run for over a second is dated by the start of that pause (`api/src/arrival.rs`).

A first version merged pauses that followed closely, and the independent test of the fix saw it refuse the writes of a node with repeated stalls.

**Limit.** Such bytes still renew the deadline if they arrive after the pause, or without one, while the request waits to be read, as behind a flood of connections.

**Cost.** After a pause of over 5 s, all writes that arrived during it are refused, even the latest. SDKs retry them.

**Test.** `test_discarded_input_gives_no_new_deadline_to_a_write_that_waited_through_a_pause`.

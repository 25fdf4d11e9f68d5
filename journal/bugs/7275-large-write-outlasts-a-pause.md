# Bug 275: a large write that waited through a pause got a new deadline

**Found by** the independent test of clients, with boto3 behind the shipped `haproxy.cfg`.

**Symptom.** A node was stopped for 13 s. Transactions of 3.8 MB timed out after 11 s, a read missed them, and 26 of 29 applied when the node resumed. So did 4 of 13 puts of 380 KB, and none of 24 small writes.

**Cause.** A request was dated by its last byte. A paused process does not read, so flow control keeps the rest of a large body at the sender, and it arrives after the pause.

**Fix.** A request that one read does not complete is also dated by its first bytes, whose age the kernel still knows then. Only the time in which the running gateway waits for
the client is added to that date (`api/src/arrival.rs`). So a pause before the upload, one of over 1 s within it, and a wait for admission all count.
Dating it by the first bytes alone would refuse every upload that takes 5 s.

**Cost.** One more `getsockopt` for such a request. An upload that the node itself delays has that much less of its 5 s.

**Tests.** `test_upload_that_waited_for_its_first_read_gets_no_new_deadline` and `test_pause_counts_towards_the_deadline_of_an_upload_but_a_slow_client_does_not`.

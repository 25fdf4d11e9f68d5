# Bug 157: a write whose client closed its sending half applied and got no answer

**Found by** the independent test of the fixes of bugs [3](7003-timed-out-write-applies-after-a-read.md) and 133.

**Symptom.** Of 200 PutItem requests that a half close followed, as from `nc -N`, 151 to 191 applied without a response.

**Cause.** The FIN usually arrives after the write has been sent to its leader. The withdrawal of bug 3 discarded the reply, and the connection closed so as not to send a premature 500.

**Fix.** The withdrawal only stops further tries. The gateway still awaits the reply and sends it. An unknown outcome is sent at the deadline, after which no try applies.

**Cost.** The connection of a client that has left is again kept until the reply, for at most 5 s.

**Tests.** `test_write_that_applies_after_a_half_close_is_acknowledged`. `test_write_is_withdrawn_when_its_client_disconnects` required the missing answer, and now requires the 500 at the deadline.

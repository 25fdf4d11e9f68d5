# Bug 262: the simulator judged a withdrawn write before its deadline

**Found by** seed 2233 of the simulator at commit a4718333, the only failure of seeds 2,000 to 4,999. It is a bug of the simulator.

**Symptom.** `LateWrite`. A try that was sent at 13.250 s with a deadline of 18.250 s was reported as unknown at 15.765 s. A Query missed the write, which applied at 15.88 s.

**Cause.** The trace shows that the try was withdrawn at 13.253 s. The router then ends a call as soon as its try in flight is overdue, and the API holds that answer until the
deadline ([bug 157](7157-half-closed-write-gets-no-answer.md)). The simulator's clients call the node below the API, so they got an answer that no real client gets.

**Fix.** The simulated client of a withdrawn write gets an unknown outcome at the deadline, as from the API. Every other answer to such a write, and the check of P7, are unchanged.

**Tests.** `test_write_is_withdrawn_when_its_client_disconnects` requires the API's wait.

# A burst of new TLS connections failed most requests for 8 s

**Found by** the independent test on 96 machines, once.

**Symptom.** At half of the peak rate, the generators opened up to 2,048 TLS connections on each machine at once. In those 8 s, 66% of the requests failed or were dropped. The next 8 s served a third of the peak, and later steps all of it.

**Cause.** A thread computed every handshake that was ready before it served anything else. On one node with one thread, 2,048 ClientHello messages at once stalled an established connection for the whole burst.
That the run on 96 machines had this cause is an inference: it was not repeated, and its generators shared their cores with the nodes.

**Fix.** The computations wait in one queue for each thread. Between two polls of the event loop they get a third of the time that the other work took, and at least one handshake. An idle thread therefore keeps its rate.

| Six bursts each, test build, busy machine | Duration of the burst | Slowest request of an established connection |
| --- | --- | --- |
| Before | 1.9 to 2.1 s | 1.9 to 2.1 s |
| After | 2.1 to 3.2 s | 9 to 24 ms |

**Cost.** On a saturated thread, new connections get a quarter of the time, so a burst takes up to four times as long.

**Test.** `test_other_tasks_run_between_the_handshakes_of_a_burst`.

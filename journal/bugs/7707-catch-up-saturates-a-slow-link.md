# A catch-up saturates a slow link, and keeps its node down

**Found by** the independent check of a record of requests, in one run whose script is lost. This bug is open.

**Symptom.** Over a link of 50 Mbit/s, a restarted node's catch-up was sent several times, and the node stayed `DOWN`.

**Cause, from reading.** `MAX_IN_FLIGHT_APPENDS` allows 32 appends of up to 512 KB for each group, whatever the link carries. That is 2.7 s of such a link for one group, and every other frame for the node waits behind them.
If the connection is then given up, `handle_peer_lost` calls `become_probe`, and the leader sends the unacknowledged entries again.

**No fix was tried.** The bytes in flight to one node need a limit that follows the rate of its acknowledgments.

**Test.** `test_catch_up_queues_less_than_a_second_on_a_slow_link` is expected to fail. With one group, a read through the returning node takes 2.0 s, and under a second on a link of 1 Gbit/s.
It shows only the queue. A first version, with items of half the size, expected the node to be reported as down, and it stayed up. The test's links never close, so the repeated sending has not been reproduced.

# A catch-up saturates a slow link, and keeps its node down

**Found by** the independent check of a record of requests, in one run whose script is lost.

**Symptom.** Over a link of 50 Mbit/s, a restarted node's catch-up was sent several times, and the node stayed `DOWN`.

**Cause.** `MAX_IN_FLIGHT_APPENDS` allows 32 appends of up to 512 KB for each group, whatever the link carries. That is 2.7 s of such a link for one group, and every other frame for the node waits behind them.
If the connection is then given up, `handle_peer_lost` calls `become_probe`, and the leader sends the unacknowledged entries again.
The paced rate did not prevent that. Each of its ten steps in a tick sends at least one entry, which is 40 MB/s with items of 400 KB, and it ended while bulk writes waited for the member.

**Fix.** The old entries in flight to one node have a window, which all groups of the sender share (`replica/src/context/link_windows.rs`). It is what that node has acknowledged in the last 0.4 s, plus 400 KB,
plus twice what its groups write in 0.4 s. It also applies while bulk writes wait for the member.

**A first attempt that failed.** It doubled a rate while acknowledgments were timely, and halved it when one was 0.2 s late. An acknowledgment describes the rate of three ticks earlier,
so the rate reached ten times that of the link before the first late one, and the longest read still took 1.9 s. A window needs no threshold of latency.

**Cost.** On a fast link, a catch-up takes a few ticks to reach its rate. A member whose acknowledgments take over 0.4 s gains more slowly than before, unless its group's quorum needs it.

**Test.** In `test_catch_up_queues_less_than_a_second_on_a_slow_link`, a read through the returning node took 2.0 s without the fix. The test also requires that the 100 MB arrive.
It shows only the queue. A first version, with items of half the size, expected the node to be reported as down, and it stayed up. The test's links never close, so the repeated sending has not been reproduced.

**What remains.** A member that its group's quorum needs has no window, so that a failover does not wait for one to grow. On a slow link, its queue can still reach 16 MB for each group.
`test_catch_up_that_a_quorum_needs_queues_less_than_a_second_on_a_slow_link` is expected to fail.

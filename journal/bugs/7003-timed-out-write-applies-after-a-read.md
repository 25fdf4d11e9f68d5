# Bug 3: a timed-out write applied after a read that missed it

**Found by** a reading of the conditions of P7, and shown on real processes by the independent test of histories.

| Trigger | Cause | Now |
| --- | --- | --- |
| A write was pipelined behind slow reads, and another request followed it | The kernel reports the age of a connection's latest data, which was that of the later request. The write got a new deadline. | A request that other input follows is dated by the last time at which the connection had no waiting request (`api/src/arrival.rs`). |
| `getsockopt` fails | The age counted as zero. | The same bound applies. The first write of such a connection has none and is refused. |
| The client timed out after 1 s and closed its connection | The gateway kept retrying until its own deadline. | The gateway watches the connection, and withdraws the write: no further try or prepare is sent. The same holds for a table operation. |
| A try is already in the network, or the request waits in a proxy | | Unchanged |

**Why the last row has no fix.** The client's timeout is an event on its own machine, of which the server learns late or never. Take a request that a proxy holds for ten seconds, and the
same request sent ten seconds later. The server receives the same bytes at the same time, apart from `X-Amz-Date`, which can be 15 minutes off. It must apply the second, so it applies the
first. Likewise, a try that is on its way to the leader cannot be overtaken by its withdrawal. Asking the gateway once more before the commit only moves the window to that answer. A read is
therefore conclusive 6 s after the request's arrival, as P7 says, and a retry with the same id is conclusive at once.

The simulator used to stop judging late writes once any clock had frozen (bug 40). It now waits beyond the deadline for the frozen time that can have extended it, and then judges them.

**Cost.** A client that pipelines writes gets `ThrottlingException` for those that are followed, if its connection was idle, or never drained, for 5 s. No AWS SDK pipelines.

**Tests.** `api/tests/protocol/deadlines.rs`, `test_withdrawn_write_is_not_sent_again` and `test_withdrawn_table_operation_is_not_sent_again`. `test_write_that_a_proxy_delays_does_not_apply_after_a_read_missed_it` is expected to fail.

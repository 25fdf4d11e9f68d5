# Bug 3: a timed-out write applied after a read that missed it

**Found by** a reading of the conditions of P7, and shown on real processes by the independent test of histories.

| Trigger | Cause | Now |
| --- | --- | --- |
| A write was pipelined behind slow reads, and another request followed it | The kernel reports the age of a connection's latest data, which was that of the later request. The write got a new deadline. | A request that other input follows is dated by the last time at which the connection had no waiting request (`api/src/arrival.rs`). |
| `getsockopt` fails | The age counted as zero. | The same bound applies. The first write of such a connection has none and is refused. |
| The client timed out after 1 s and closed its connection | The gateway kept retrying until its own deadline. | The gateway watches the connection, and withdraws the write: no further try or prepare is sent. The same holds for a table operation. |
| A try is already in the network, or the request waits in a proxy | | Unchanged |

**Why the last row seemed to have no fix.** The client's timeout is an event on its own machine, of which the server learns late or never. Take a request that a proxy holds for ten seconds, and the
same request sent ten seconds later. The server receives the same bytes at the same time, apart from `X-Amz-Date`, which can be 15 minutes off. It must apply the second, so it applies the
first. Likewise, a try that is on its way to the leader cannot be overtaken by its withdrawal. Asking the gateway once more before the commit only moves the window to that answer. A read is
therefore conclusive 6 s after the request's arrival, as P7 says, and a retry with the same id is conclusive at once.

The simulator used to stop judging late writes once any clock had frozen (bug 40). It now waits beyond the deadline for the frozen time that can have extended it, and then judges them.

**Cost.** A client that pipelines writes gets `ThrottlingException` for those that are followed, if its connection was idle, or never drained, for 5 s. No AWS SDK pipelines.

**Tests.** `api/tests/protocol/deadlines.rs`, `test_withdrawn_write_is_not_sent_again` and `test_withdrawn_table_operation_is_not_sent_again`.

## The network's delay

**Found again by** the independent reproduction of the stated limits. A relay held a TLS client's bytes for 17 to 20 s, and in 15 of 15 cases the write applied after the read that had missed it.

**The wrong step above** is that the server receives the same input in both cases. It also knows when it last wrote to that connection, and a client that does not pipeline cannot have sent its request before it received that.

**Fix** (`api/src/send_time.rs`). A write's deadline starts 0.8 s after the earliest time at which it can have been sent, if that precedes its arrival. That time is the later of the connection's last output and the request's `X-Amz-Date`, converted with an offset that prompt requests of the same connection have shown.

| Choice | Reason |
| --- | --- |
| Only a request that arrives within 1 s of the last output is a sample | The first proposal took the least difference of arrival and date. On a congested connection, that baseline contains the delay. |
| Of several samples, the one that dates requests earliest counts, for a minute | An SDK can sign a request and then queue it, which would hide as much delay later. |
| A refusal keeps the connection, and lets the next prompt request replace the sample | The retry follows that response, so it needs no sample. |
| A second refusal without a sample closes the connection | A client that never retries, and writes rarely, would otherwise be refused for ever. |
| A request with `X-Forwarded-For`, `Forwarded` or `Via` is exempt | A proxy's connection carries many clocks, and each retry can get another idle connection. The shipped configurations now add the header. |
| The duration of the upload is allowed, up to one second for each 4 KB | A slow upload must still succeed. |

The load test's verifier waits 6 s again, where bug 490 had raised it to 51 s. That has not yet run in an overload of separate machines.

The independent test of the gateway found three faults in the first version.

| Fault | Correction |
| --- | --- |
| The allowance was one second for each 32 KB, whatever the upload took. Slower uploads, which 0.2.0 served, were refused at every attempt, and a large write could be delayed as a whole. | Only the time between the first and the last byte is allowed, at down to 4 KB/s. |
| The drift was added to a converted date. A lower bound must subtract it. | It is subtracted, and a connection is closed when its sample is ten minutes old, so it costs at most 0.3 s. |
| An SDK signs a request before it connects. After a slow connect, that sample dated every later request too late. | The lag of a first request's date behind the node's clock is taken for the time of its connect, except for a declared retry. |

The second version discarded such a sample instead. The independent test of the store and the gateway showed that a client with a clock 3 s behind, and a pool that rotates its connections, then failed every attempt.

The third version still discarded the sample at a refusal. The independent test of the last fixes showed that such a pool then gives a later retry a connection without a sample, so a client whose clock was 10 s slow was refused twice.
The sample now stays until another replaces it (`test_first_retry_of_a_client_with_a_slow_clock_succeeds_in_a_pool_that_rotates`). A connection that has never shown the client's present clock still refuses one attempt, because it cannot tell a retry from a delayed write.

**Cost.** A write that follows a pause of its connection has up to 2.2 s less of its deadline. The first write on a connection that was opened 6 s earlier, and the first after a client's clock steps back, need one retry. Each request parses its date once more.

**What remains.** Time inside or behind an HTTP proxy, which only a signed deadline could cover. The first request of a connection without TLS, whose handshake can end as late as its data arrives. A connection whose only samples were signed long before they were sent, or whose client's clock has just jumped ahead. A slow connect still hides as much delay from a retry, or from a client whose clock is ahead.

In each of these, a prompt client whose clock is behind by the delay sends the same bytes at the same time, and has shown no other clock on that connection. A refusal would meet each of its retries again.
`test_write_that_a_proxy_has_delayed_is_refused` is expected to fail.

**Tests.** `api/tests/protocol/delayed_writes.rs`. Five of its first seven tests failed before the fix, and the other two cover ordinary use. Three more, and that of the slow upload, failed with the first version.

# A request is dated by the last poll that found its connection empty

## Problem

A cancellation fences each request with its token whose first bytes arrived earlier. The gateway inferred that time from the kernel's idle time, which describes a connection's *last* byte.
Special cases corrected it for pipelining, for uploads of several reads and for pauses over 1 s. Two cases were missing, and in each 15 of 15 fenced transactions committed ([bug 402](../bugs/7402-canceled-token-commits.md)).

## Options

| Option | Result |
| --- | --- |
| Two more cases: partial TLS records, and a lower pause threshold | Any threshold leaves the shorter pauses. |
| Receive timestamps (`SO_TIMESTAMPING`) | Not built, for the reasons in [entry 95](095-deadline-from-receive-time.md). |
| A second, level-triggered epoll instance with all client sockets | Not built. It is independent of tokio's scheduling, but each packet would notify two instances. |
| **Use the event loop's own polls** | Chosen. It needs no system call for a request, where each transaction had one. |

While a thread has connections, one task notes the time, yields, and publishes that time, every 3 to 5 ms. Tokio polls the sockets before it resumes a yielded task, and queues that task last. So a reader that is
still waiting had no input at the published time. The date can only be early, which costs a retry and never a wrong answer. `PauseMonitor`, the idle times of open connections and the guess of a pause from gaps between requests are deleted.

## What the rule needs

- **A poll must report every socket.** Tokio's default is 1,024 events, so `max_io_events_per_tick` is raised.
- **A poll before the socket's registration proves nothing.** A new or moved socket looks empty until the next one.
- **`Pending` from a task without cooperative budget proves nothing.**
- **rustls does not report a partial record,** so `tls_records.rs` follows the record lengths below it.
- **A wait counts until 100 ms after the last poll.** If only confirmed waits counted, an upload whose packets are 1 ms apart would never extend its deadline, and one of over 5 s would always be refused.

## The accept queue

The same rule would date a new connection by the last poll that found the accept queue empty. But at the connection limit, or in a flood, that queue is never empty, and every first write would be refused.
It would also keep an idle node polling. The kernel's time of establishment is a lower bound too, and it is exact to one tick, which the promise's 10 ms cover. It costs one `getsockopt` for each connection.

## Cost

Each thread with an open connection wakes about 250 times a second. An idle node of one thread with one connection took 1.6% of a core in a development build, against 0.9% in the release build of 7d50ad21.
Throughput was not measured. A new call within 5 ms of a cancellation gets a retryable error, as it did within a kernel tick of 4 ms.

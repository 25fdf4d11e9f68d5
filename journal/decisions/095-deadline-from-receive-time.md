# A write's deadline starts when the kernel received it

## Problem

The independent check broke promise P7 in 3 of 3 directed runs. A gateway was stopped with a request in its socket and resumed
after 9.5 s. It read the request, started a new deadline of 5 s, and the write applied at about 11.1 s, after the client's
timeout of 11 s and after a read that had missed it. No client timeout is long enough for that.

## Options

| Option | Cost | Why not |
| --- | --- | --- |
| `SO_TIMESTAMP` | `recvmsg` with a control message for every read | It replaces tokio's reads below rustls, and reports the wall clock, which can jump. |
| `TCP_INFO` for every request | A third system call for each request | The normal path has two. |
| `TCP_INFO` for 250 ms after a gap between a thread's requests | None under load | It misses a backlog that takes longer to read, and connections that are accepted later. |
| `TCP_INFO` if the connection's previous request is more than 1 s old | One call for a new or idle connection | Chosen |

A client sends a request after the previous response, so the previous request's arrival bounds the age of this one. That needs
no guess about what a pause looks like. The price is up to 1 s of slack, so the promise is 6 s and not 5 s.

The options were not timed. `test_write_that_waited_through_a_pause_is_not_applied` pauses a gateway for 10 s with one write on
an open connection and one in the listen backlog; both are refused.

## What remains

The kernel reports the last data of the connection. Time in the network, in a proxy, in a paused virtual machine, or in the
client's send buffer behind a full receive window is invisible, and a pipelined request has the age of the one after it.

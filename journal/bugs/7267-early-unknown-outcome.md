# Bug 267: a resent transaction got 500 at once, a read missed it, and the original then committed

**Found by** the independent test of the core. A proxy resent a transaction without a token while the original waited for a paused node. The copy and its two retries got 500 within 0.25 s.

**Cause.** The record of a transaction's tries dates from its first prepare, so the vote `AmbiguousCall` does not show that the original has ended. The gateway reported it at once.
Only a request's own tries ever delayed an unknown outcome. These paths were as early:

- the vote `Superseded`, and the error of a possible retry whose token is fenced;
- a possible retry that is shed, finds no quorum, fails authentication, or is rejected during its upload or for a half-close;
- a missing table or other keys, when another request of the call can apply;
- a batch with one such write, and a node that stops with a try in flight.

**Fix.** A request that meets the record of an equal one gets its 500 only 6 s after it was read: an original that arrived earlier has a deadline of 5 s, which starts within 1 s. The request's buffer is freed first.
A single plain write is answered at once, because its record shows an execution, and nothing more is executed under its id. A stopping node waits for the request's own deadline.

**The first fix delayed every 500 of a mutation, and was withdrawn.** The independent test of that fix found four regressions. Retries that were rejected before their signature was verified held the scarce buffers of unauthenticated connections,
so a node of 256MB that had been paused for 25 s served nobody for as long as its clients retried, and new connections waited 12 s in an overload. Returning those buffers would have left the fourth:
with two of five nodes down, waiting retries filled the clients' pools, and successful calls fell from 4,330 to 340-464.

**Cost.** Such a copy occupies its client and its connection for 6 s, and so does each later attempt of its call: three take 18 s. A SIGTERM waits for them.

**Open.** A copy that fails before it reaches the record still gets its 500 at once: when it is shed or half-closed, finds no quorum, no table or a fenced token, or fails authentication. It cannot be told from the ordinary retries above.
A try that a later one has superseded is answered at once too. The expected failure checks only the time of the 500.
An original that reaches its node only after its copy is known issue 3.

**Tests.** `test_unknown_outcome_is_not_reported_while_the_original_of_a_copy_can_apply` in `crates/api/tests/protocol/deadlines.rs`, and the four after it, of which one is the expected failure.

## P7 is narrowed

The open case is not fixed. P7 no longer says that a 500 is conclusive at once: a read is conclusive after 6 s, whatever the client saw. A gateway that sheds attempt 1 of the SDK for C++ has the same input
whether or not an original runs on another node, and delaying every such 500 was measured above. `test_original_of_a_shed_copy_does_not_apply_after_its_lifetime` replaces the expected failure.

The checkers of `tests/promises`, the simulator and `coppice bench` are unchanged. They see every request that they send, copies included, and rely only on a request not applying after its own 500.
That still holds, and it is stricter than P7.

The expected failure is back as `test_possible_copy_that_is_shed_gets_its_unknown_outcome_after_the_lifetime_of_its_original`, because a narrower promise is no fix. The withdrawn fix above is the attempt that failed.

## A second attempt

It delayed the 500 only for a request that can be a copy: one from a proxy, or from an SDK that resends. The expected failure passed, and other clients were not affected.
Five real nodes ran with two of them down, so that 5 of 15 tables had no quorum. A pool of 25 connections with the headers of the SDK for C++ wrote to all tables for 20 s.

| | Successful writes | 500 |
| --- | --- | --- |
| Without the delay | 45,223 | 22,438 |
| With it, two runs | 231 and 203 | 100 and 100 |

Each write to an unavailable table holds a connection for 6 s, so the healthy tables lose over 99% of their writes. Every client behind the shipped proxies would have that. The attempt was not kept.
No shorter delay is conclusive: the gateway cannot reach the original's group to fence it, and has the same input whether or not an original exists.

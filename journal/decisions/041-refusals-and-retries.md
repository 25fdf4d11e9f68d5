# What an error promises when SDKs retry

These decisions were reasoned from botocore's retry rules and are checked by tests. Nothing here was timed.

## Throttling, not 503

botocore makes four attempts. It backs off from 25 ms for a 5xx and from 1 s for throttling, so they span at most 175 ms or
7 s. A 5xx retry also costs 14 of a client's 500 retry tokens, against 5. A 503 would use up a call's attempts within
one leader election, and would return to an overloaded node at once. Every refusal is therefore `ThrottlingException`.

## Shedding a retry is not a refusal

The obvious design answers every shed request with `ThrottlingException`. That is wrong for attempt 2 of a write whose
attempt 1 timed out: the SDK reports only the last error, and the caller would conclude that nothing was applied. The
API cannot tell that case from a retry after an earlier refusal, because it sheds before it reaches the retry record.

| Option | Consequence |
| --- | --- |
| Always throttle | A false "not applied" |
| Never shed a retry | Under overload most requests are retries, so little would be shed |
| Shed it with `InternalServerError` (chosen) | Always true; such a write backs off less and ends as "unknown" |

The same rule covers the memory limit and a failed table lookup.

## Batches

A caller sends `UnprocessedItems` again as a new call, with a new invocation id. If a write with an unknown outcome were
listed there, it could apply twice, the second time over another client's newer value. One unknown outcome therefore
fails the whole batch with a 500, which the SDK retries as the same call; each write has its own identity, derived from
the call and its index.

The opposite holds for a table that turns out to be deleted after writes to another table were applied.
`ResourceNotFoundException` would claim that nothing was applied, so those writes are unprocessed, and fail when sent again.

## A client that has hung up

After a client's own timeout, its write must not apply later. The server polls the socket once more before it submits.
tokio answers from the readiness that the last `epoll_wait` reported, so this costs no system call. That readiness is
stale if the process was paused between the two, and a busy process is usually at that point. For 250 ms after any gap
of 250 ms between requests, each request therefore yields first, which makes the runtime poll again. A pause in the
microseconds between this check and the stamping of the deadline remains undetected.

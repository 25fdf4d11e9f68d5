# Bug 490: the load generator reported lost writes after its own timeouts

**Found by** an overload of 24 eight-core machines, in which 103,000 tries timed out and the slowest machines' network dropped packets. The verification said that 2 of 64 shards differed from their checkpoints.

**Cause.** The generator reads a write back 6 s after its timeout, as [P7](../../docs/reference/guarantees.md#unknown-outcomes) allows once the request has arrived. But it closed the connection normally, so its kernel went on retransmitting the request,
and some arrived after that read. No acknowledged write was lost.

**Evidence.** Two generators on each client then overloaded two tables at once, without retries. With `--in-doubt-delay 6` there were 4,100 violations, and 323 of the 329 printed reads of a wrong item had a *newer* version than the generator knew.
With `--in-doubt-delay 60` there was none, after 76,000 timeouts. Each client's kernel counted about 47,000 retransmission timeouts, and four servers overflowed their listen queues.

**Fix.** The generator resets the connection of a try that it abandons. The manual now says that a client's own timeout does not recall a request.
A verification with `--cache-directory` also names the slots that differ, since the first run had only two digests to show.

**Tests.** `test_connection_of_an_abandoned_request_is_reset` and `test_verification_names_a_changed_slot_from_the_cache`.

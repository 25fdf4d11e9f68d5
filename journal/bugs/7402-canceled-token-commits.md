# Bug 402: a transaction committed after a cancellation with its token

**Found by** an independent test of tokens.

**Symptom.** A request's first bytes reached a gateway 100 ms before a repetition was canceled through another node. Its last bytes came afterwards, and it committed. That happened if the first bytes were
part of a TLS record, or if both parts arrived within one pause of under 1 s.

**Cause.** In both cases one read returned the whole request, which was then dated by the kernel's time of its last byte.

**Fix.** [Entry 730](../decisions/730-dating-a-request-by-polls.md) replaces the mechanism.

**Tests.** `crates/coppicedb/tests/process/canceled_tokens.rs`, and `test_age_of_a_transaction_includes_a_short_pause_before_or_after_its_first_read`.

**Replaced tests.** The tests in `deadlines.rs` that injected idle times now leave the bytes in the connection during the pause. Two expectations changed. All pipelined writes that waited in the accept queue are refused,
where the last one applied. A pause after which the socket is still empty no longer counts towards the deadline, because the last byte had not arrived.

# Bug 130: calls to a group without a quorum fill clients' pools

**Found** in entries 143 and 301.

**Cause.** A gateway refuses new calls after 2 s without a leader, but those that arrived earlier wait for their deadline.

**Fix.** The same rule applies before each retry (`router/src/calls.rs`). It ends reads, and the writes that every member has rejected. Two calls stay, and notice the group's return.

**What remains.** A write whose try got no answer, because it went to a silent node or a connection that then closed, can still be executed until its deadline. A 500 promises that no try applies afterwards (P7), and
the gateway cannot tell a lost try from a delayed one. So the writes of an outage's first 2 s can wait for 5 s, once. A shorter deadline for each try would halve that, but large writes on a saturated link
would then expire at every try; it was not built. `test_calls_to_a_group_without_a_quorum_do_not_wait_for_their_deadline` is expected to fail.

**Cost.** In an outage of 2-5 s, calls that would have waited and succeeded are refused, and depend on the SDK's retry.

**Replaced test.** `test_group_without_leader_refuses_at_once_until_a_leader_answers` required that eleven earlier writes keep waiting, which is this bug. It now requires that nine are refused, and keeps its other assertions.

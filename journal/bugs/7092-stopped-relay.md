# Bug 92: above 200 processes, one node's restart failed calls through others

**Found by** the independent test of large clusters: at 210 processes, each restart delayed some calls by 2.5 s, and a few transactions failed.

**Cause.** A gateway avoided the stopped relay, but the leader still sent its reply there. Only the leader learned of that loss, so the gateway waited for its try timeout.
A relay whose connection had closed was also still chosen until its second round of probes.

**Fix.** A frame without a request takes the relay of the peer's latest frame. Requests keep their preferred relay, so that pairs return to it after a restart.
A relay whose connection has closed is not chosen until a frame arrives on a new one.

**Replaced test.** `test_silent_relay_is_probed_if_the_receiver_of_a_reply_does_not_use_it` needs a reply that leaves its request's path. Its request now arrives through a node that is no corner; its assertions are the same.

**Test.** `test_reply_takes_the_relay_of_its_request_and_no_stopped_one` in `network/src/links.rs`.

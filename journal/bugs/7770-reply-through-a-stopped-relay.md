# A reply through a stopped relay costs 2.5 s if its request went directly

**Found by** the trace of a simulator test that had begun to fail ([729](7729-tests-that-assumed-a-placement.md)).

**Symptom.** A write was sent 7 ms after four of nine machines had crashed. Its gateway and its whole group were running, and it committed within 5 ms. It was answered after 2.53 s. The answer was right.

**Cause.** Each sender decides for itself whether a frame takes the grid. The gateway sent the request directly, and the leader sent the reply to a relay whose closed connection it had yet to notice.
Only the leader learns of that loss, so the gateway waited for its try's timeout. The fix of [92](7092-stopped-relay.md) covers only a request that used a relay too.
By default the grid is used from nine processes on, for batches of many small frames. This was not shown on real processes.

**Wrong guesses.** The stamps of disks and the handoffs of leaderships had just changed, but the trace shows no part of either. Nothing in the network crate changed between bfa18cb8, where the test passed, and 3d615301, where it failed.
The relayed frame was identified by its time and size, without decoding it, and the test below then reproduced the loss.

**Fix.** A node remembers when it has sent a frame through a relay that the peer's own frames avoid. If it loses that relay within 3 s, it sends the peer `RepliesLost`, a new message of format 10.
The peer abandons each try to that node which is still unanswered at its next check, and is four round trips old. Abandoning all at once would end the attempts of transactions whose votes are on their way.

A relay that goes silent had the same effect, and nobody noticed it: the leader watched its link to the relay only if the request had come through another relay. It now also does so after a direct request.

The report goes only over an open connection, so a crash in a large cluster causes no dials. If the request came through another relay and there is no connection, the try still waits for its timeout.
Sending every such reply directly was not built, because it would give up the grid's gain for a busy leader of idle gateways.

**Tests.** `test_write_is_repeated_at_once_if_only_its_reply_used_a_stopped_relay` and `test_write_is_repeated_before_its_try_times_out_if_only_its_reply_used_a_silent_relay` fail without the fix.

**Cost.** Each hop of such a reply is probed if nothing comes back on its link for about 250 ms. No real cluster was run.

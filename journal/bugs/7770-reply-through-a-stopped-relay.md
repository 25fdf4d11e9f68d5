# A reply through a stopped relay costs 2.5 s if its request went directly

**Found by** the trace of a simulator test that had begun to fail ([729](7729-tests-that-assumed-a-placement.md)). This bug is open.

**Symptom.** A write was sent 7 ms after four of nine machines had crashed. Its gateway and its whole group were running, and it committed within 5 ms. It was answered after 2.53 s. The answer was right.

**Cause.** Each sender decides for itself whether a frame takes the grid. The gateway sent the request directly, and the leader sent the reply to a relay whose closed connection it had yet to notice.
Only the leader learns of that loss, so the gateway waited for its try's timeout. The fix of [92](7092-stopped-relay.md) covers only a request that used a relay too.
By default the grid is used from nine processes on, for batches of many small frames. This was not shown on real processes.

**Wrong guesses.** The stamps of disks and the handoffs of leaderships had just changed, but the trace shows no part of either. Nothing in the network crate changed between bfa18cb8, where the test passed, and 3d615301, where it failed.
The relayed frame was identified by its time and size, without decoding it, and the test below then reproduced the loss.

**Possible fixes, none of them built.** A leader that loses a relay could tell the recent receivers of its frames, which would then repeat their tries. Sending every such reply directly instead would give up the grid's gain for a busy leader of idle gateways.
Either changes the traffic after every crash in a large cluster, which needs a measurement.

**Test.** `test_write_is_repeated_at_once_if_only_its_reply_used_a_stopped_relay` is expected to fail. Its control, without the grid, passes.

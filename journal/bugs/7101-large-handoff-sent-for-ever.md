# Bug 101: a handoff that took over 3 s to send was sent again for ever

**Found by** the independent test of leads.

**Symptom.** On links of 1 MB/s, the migration of a leaf with 3.5 MB of intents did not end, and the nodes sent 500 MB for it.

**Cause.** Each call has 3 s. After a timeout the source sent the whole handoff again, which kept the link full and every reply late.

**Fix.** After a timeout, the source asks with a small message whether the handoff or the chunk has arrived, and sends it again only if the destination says no.

**Cost.** One more round trip after a lost step. Within one call the router can still repeat a step.

**Test.** `test_large_step_whose_call_times_out_is_sent_again_only_if_it_was_lost`.

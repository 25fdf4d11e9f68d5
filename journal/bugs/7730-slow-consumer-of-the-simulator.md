# Bug 730: a consumer of the simulator was too slow for its phase

**Found by** simulator seed 662 at commit 78ab4e0b: `no progress: phase=recovery`, with every group healthy.

**The trace shows** that the consumer of the check of write order was still reading its stream 45 s after that had ended. It advanced at every poll, by about one archived object of a few hundred bytes for each shard.

**Cause.** The check was wrong. Its consumer pauses for up to 2 s between polls so that it lags behind the writers, and it kept doing so after the last write.

**Fix.** After the fault phase it pauses for 20 to 200 ms, like the other consumer that reads a stream to its end. The timeout and the assertions are unchanged, and the seed passes at that commit.
A first guess was that other consumer, and removing its delays changed nothing.

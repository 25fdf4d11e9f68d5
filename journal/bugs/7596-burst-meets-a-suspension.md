# Bug 596: a burst of the simulator met a suspension

**Found by** simulator seed 208865 ([entry 1080](../decisions/1080-the-last-campaign.md)). Two of four conflicting transactions got no answer within 1.5 s, while no fault was active.

**The trace shows** no deadlock. All data keys of the older transaction voted yes, and the prepares of both ledger keys waited in one group until they expired.
The preceding burst of 16 transactions had been a viral load under that seed's limit of 6 writes a second, so the controller had told that group to move its leaves urgently.
Its leader [suspended](../decisions/640-spreading-a-viral-range.md) the requests for those leaves, which may last 5 s, and copied them at the seed's 4,425 bytes a second.

**Cause.** The check was wrong. The simulator lets a leader suspend at any queueing delay, and the check's timeout is shorter than a suspension.
A first guess was the partial partition of that seed, but every message arrived.

**Fix.** A burst starts only while no leader suspends. If a suspension begins during a burst that fails, the burst is repeated, at most twice in a run. The timeouts are unchanged, and a burst without a suspension must pass at once.
With that check, the seed passed at the commit at which it had failed.

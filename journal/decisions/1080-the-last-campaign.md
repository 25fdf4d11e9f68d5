# The last campaign of 0.2.0

**Problem.** The fixed seeds of CI have shaped the code, so only new ones can say how often a run still fails. The plan was 20,000 on the final node code.

**Method.** The [optimized simulator](1060-simulator-build.md) ran the seeds from 200,000 on, in steps of 1,000, with the node code of 3b775efa. No later commit changes that code. It shared 32 cores with CI for the first 40 minutes, at the lowest priority.

**Result.** Only 11,000 seeds finished, and seven failed.

| Seed | Failure |
| --- | --- |
| 201475 | Groups wait for a removed node ([bug 592](../bugs/7592-removal-misses-the-shards-of-an-erased-node.md)) |
| 203338 | A new cluster does not start after a power loss ([bug 593](../bugs/7593-power-loss-during-formation.md)) |
| 204013 | A group drops a healthy voter after `trust-disk` ([bug 594](../bugs/7594-trusted-disk-of-a-former-member.md)) |
| 205345, 208865, 209257, 210043 | A placement in one zone, a timeout, a large message and a missing replica ([bugs 595 to 598](../bugs/7595-four-untraced-seeds.md)) |

No failure was a lost write or a wrong answer, but a run that ends early skips its final verification. None is fixed: a change of the nodes would have needed CI and a new campaign.

**A mistake.** The campaign started after the last change, and so too late for its finds. At a rate of under one failure in a thousand seeds, CI's 2,000 fixed ones say little; a campaign should run beside the work.

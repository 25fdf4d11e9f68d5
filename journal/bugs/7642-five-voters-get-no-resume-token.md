# Bug 642: a controller of five replicas got no resume tokens

**Found by** the independent test of membership. A zone with two members of the controller was down, and a third member rebooted cleanly. All data groups served again, but the controller did not.

**Cause.** A replica issued no [token](../decisions/850-resume-tokens.md) if the other voters were a quorum without it and its holder, which is always so among five. The design assumed that those others serve anyway, which is false when two of them are down.

**Fix.** The replica adds holders until no quorum exists without it and them, and resumes only once all have spent their tokens. Any change of the members then reaches at least one holder, which voids its token.
A follower takes its leader, and then a voter that answers its pings. The tokens have a node record of their own, which is written only under format version 10. Release 0.2.0 would take one of them for a sufficient proof.

A first version took a voter that the map showed as up. The script of the independent test passed, but the directed test did not: an offer is addressed to one incarnation, and two followers never exchange a message that would tell it.
Offering tokens to all voters and accepting any two was rejected. Two copies of the disk could then resume with two disjoint pairs.

**Cost.** The next start needs both holders, or else every member. Each follower of five voters pings the others at every heartbeat tick.

**Tests.** `test_one_of_five_voters_resumes_while_two_others_are_down` and `test_one_of_five_voters_needs_both_of_its_holders`, with the planted bug `one-of-two-resume-tokens-suffices`.
